//! `tidelog credential create | list | grant | withdraw | quota | revoke`

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use serde_json::json;
use tidelog_client::NewCredential;
use tidelog_protocol::{
    Credential, CredentialId, Grant, Quota, QuotaChange, Right, RightSet, RightsChange, Stream,
};

use crate::session::Session;
use crate::{output, units};

const NOT_SECURED: &str =
    "give an administrator's --credentials. Only a secured cluster has any: see `tidelog certs --help`";

const RIGHTS: [&str; 5] = ["produce", "consume", "describe", "create", "admin"];

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    session: Session,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Issue a credential. Its secret is written to a file, and cannot be had again
    #[command(group(ArgGroup::new("any").args(RIGHTS).arg("monitor").required(true).multiple(true)))]
    Create {
        /// What to call it, such as `billing`
        name: String,
        /// The file to write, for `--credentials`
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        rights: Rights,
        /// It may see `tidelog status` and /metrics, as any credential may, and nothing else
        #[arg(long, conflicts_with_all = RIGHTS, conflicts_with = "groups")]
        monitor: bool,
        /// The credential whose groups and running Kafka producers it takes over. Revoke that one afterwards
        #[arg(long, value_name = "ID")]
        replaces: Option<CredentialId>,
        #[command(flatten)]
        quotas: Quotas,
    },
    /// Show every credential
    List,
    /// Give a credential more rights. Its secret stays the same
    Grant(Change),
    /// Take some of a credential's rights away, as `list` shows them. It fails if some node has not heard
    Withdraw(Change),
    /// Change how fast a credential may write or read
    #[command(group(ArgGroup::new("change").args(["write_quota", "read_quota"]).required(true).multiple(true)))]
    Quota {
        /// As `tidelog credential list` shows it
        id: CredentialId,
        #[command(flatten)]
        quotas: Quotas,
    },
    /// Take a credential's rights away for good, and close its connections. It fails if some node has not heard
    Revoke {
        /// As `tidelog credential list` shows it
        id: CredentialId,
    },
}

#[derive(Debug, clap::Args)]
#[command(group(ArgGroup::new("any").args(RIGHTS).arg("groups").required(true).multiple(true)))]
struct Change {
    /// As `tidelog credential list` shows it
    id: CredentialId,
    #[command(flatten)]
    rights: Rights,
}

#[derive(Debug, clap::Args)]
struct Rights {
    /// The streams that it may write, such as 'fleet.eu.*', or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    produce: Vec<String>,
    /// The streams that it may read, such as 'fleet.eu.*', or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    consume: Vec<String>,
    /// The streams whose settings, partitions and ends it may see. Any other right includes this
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    describe: Vec<String>,
    /// The streams that it may create
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    create: Vec<String>,
    /// The streams that it may do anything to, or '*' for all and the cluster itself
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    admin: Vec<String>,
    /// Consumer groups that only it and administrators may use, such as 'billing*'. Others belong to whoever uses them first
    #[arg(long, value_name = "GROUPS", value_delimiter = ',')]
    groups: Vec<String>,
}

/// Bytes a second, or no limit.
type Rate = Option<NonZeroU64>;

#[derive(Debug, clap::Args)]
struct Quotas {
    /// The bytes that it may write in a second through each node, such as 10MB, or `off`
    #[arg(long, value_name = "SIZE", value_parser = rate)]
    write_quota: Option<Rate>,
    /// The bytes that it may read in a second from each node, or `off`
    #[arg(long, value_name = "SIZE", value_parser = rate)]
    read_quota: Option<Rate>,
}

impl From<Quotas> for QuotaChange {
    fn from(Quotas { write_quota, read_quota }: Quotas) -> Self {
        Self { write: write_quota, read: read_quota }
    }
}

fn rate(text: &str) -> Result<Rate, &'static str> {
    if text == "off" {
        return Ok(None);
    }
    NonZeroU64::new(units::bytes(text)?).map(Some).ok_or("a quota is above zero: `off` lifts it")
}

/// Any other text would give a right that opens nothing.
fn streams(pattern: &str) -> Result<String, String> {
    if pattern == tidelog_protocol::AUDIT_STREAM {
        return Ok(pattern.into());
    }
    let checked = Stream::check_name(&pattern.replace('*', "_"));
    checked.map(|()| pattern.into()).map_err(|rule| format!("{rule}, and `*` stands for any text"))
}

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let client = session.client()?;
    match action {
        Action::Create { name, out, rights, monitor: _, replaces, quotas } => {
            let ours = client.options().credentials.as_ref().context(NOT_SECURED)?;
            ensure!(!out.exists(), "{} exists already: give another --out", out.display());
            let quota = Quota::default().changed(quotas.into());
            let RightSet { grants, groups } = rights.into();
            let new = NewCredential { name, grants, quota, groups, replaces };
            let proof = client.admin().issue(new).await?;
            let id = proof.id;
            ours.with_proof(proof)
                .save(&out)
                .with_context(|| format!("credential {id} is issued but lost: revoke it"))?;
            session.answer(
                json!({"id": id.to_string()}),
                format_args!("Wrote credential {id} to {}.", out.display()),
            )
        }
        Action::List => print(&client.admin().credentials().await?, session.json),
        Action::Grant(Change { id, rights }) => {
            change(&session, id, RightsChange::Grant(rights.into())).await
        }
        Action::Withdraw(Change { id, rights }) => {
            change(&session, id, RightsChange::Withdraw(rights.into())).await
        }
        Action::Quota { id, quotas } => {
            client.admin().change_quota(id, quotas.into()).await?;
            session.answer(json!({"outcome": "done"}), format_args!("Changed the quota of {id}."))
        }
        Action::Revoke { id } => {
            client.admin().revoke_credential(id).await?;
            session.answer(json!({"outcome": "done"}), format_args!("Revoked {id}."))
        }
    }
}

/// It prints the rights that are left, since one of them may still cover what was withdrawn.
async fn change(session: &Session, id: CredentialId, change: RightsChange) -> Result<()> {
    let admin = session.admin()?;
    admin.change_rights(id, change).await?;
    let credential = admin.credentials().await?.into_iter().find(|it| it.id == id);
    let rights = Vec::from_iter(credential.iter().flat_map(|it| Vec::from_iter(it.rights().words())));
    session.answer(
        json!({"outcome": "done", "rights": rights}),
        format_args!("Its rights are now: {}", output::list(&rights)),
    )
}

impl From<Rights> for RightSet {
    fn from(Rights { produce, consume, describe, create, admin, groups }: Rights) -> Self {
        let rights = [
            (Right::Produce, produce),
            (Right::Consume, consume),
            (Right::Describe, describe),
            (Right::Create, create),
            (Right::Admin, admin),
        ];
        let grant = |right, stream: String| Grant { right, stream: (stream != "*").then_some(stream) };
        let grants = rights
            .into_iter()
            .flat_map(|(right, streams)| streams.into_iter().map(move |it| grant(right, it)));
        Self { grants: grants.collect(), groups }
    }
}

fn print(credentials: &[Credential], json: bool) -> Result<()> {
    if json {
        return credentials.iter().try_for_each(
            |Credential { id, name, grants, revoked, quota, groups, replaces, .. }| {
                let grants: Vec<_> = grants.iter().map(Grant::to_string).collect();
                output::line(json!({
                    "id": id.to_string(),
                    "name": name,
                    "grants": grants,
                    "groups": groups,
                    "replaces": replaces.map(|id| id.to_string()),
                    "revoked": revoked,
                    "write_quota": quota.write_bytes_per_s,
                    "read_quota": quota.read_bytes_per_s,
                }))
            },
        );
    }
    let rows = credentials.iter().map(|it @ Credential { id, name, revoked, quota, .. }| {
        let [write, read] = [quota.write_bytes_per_s, quota.read_bytes_per_s]
            .map(|rate| rate.map_or("-".into(), |it| format!("{it} B/s")));
        let state = if *revoked { "revoked" } else { "valid" };
        format!("{id}\t{name}\t{state}\t{}\t{write}\t{read}", output::list(it.rights().words()))
    });
    output::table("ID\tNAME\tSTATE\tRIGHTS\tWRITE QUOTA\tREAD QUOTA", rows)
}
