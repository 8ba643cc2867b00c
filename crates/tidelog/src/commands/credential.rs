//! `tidelog credential create | list | quota | revoke`

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidelog_client::NewCredential;
use tidelog_protocol::{Credential, CredentialId, Grant, Quota, QuotaChange, Right, Stream};

use crate::session::Session;
use crate::{output, units};

const NOT_SECURED: &str =
    "give an administrator's --credentials. Only a secured cluster has any: see `tidelog certs --help`";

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
    Create {
        /// What to call it, such as `billing`
        name: String,
        /// The file to write, for `--credentials`
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        rights: Rights,
        /// Consumer groups that only it and administrators may use, such as 'billing*'. Others belong to whoever uses them first
        #[arg(long, value_name = "GROUPS", value_delimiter = ',', conflicts_with = "monitor")]
        groups: Vec<String>,
        /// The credential whose groups and running Kafka producers it takes over. Revoke that one afterwards
        #[arg(long, value_name = "ID")]
        replaces: Option<CredentialId>,
        #[command(flatten)]
        quotas: Quotas,
    },
    /// Show every credential
    List,
    /// Change how fast a credential may write or read
    #[command(group(clap::ArgGroup::new("change").args(["write_quota", "read_quota"]).required(true).multiple(true)))]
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
#[group(required = true, multiple = true)]
struct Rights {
    /// The streams that it may write, such as 'fleet.eu.*', or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    produce: Vec<String>,
    /// The streams that it may read, such as 'fleet.eu.*', or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    consume: Vec<String>,
    /// The streams that it may do anything to, or '*' for all and the cluster itself
    #[arg(long, value_name = "STREAMS", value_delimiter = ',', value_parser = streams)]
    admin: Vec<String>,
    /// It may see `tidelog status` and /metrics, as any credential may, and nothing else
    #[arg(long, conflicts_with_all = ["produce", "consume", "admin"])]
    monitor: bool,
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
        Action::Create { name, out, rights, groups, replaces, quotas } => {
            let ours = client.options().credentials.as_ref().context(NOT_SECURED)?;
            ensure!(!out.exists(), "{} exists already: give another --out", out.display());
            let quota = Quota::default().changed(quotas.into());
            let new = NewCredential { name, grants: rights.into_grants(), quota, groups, replaces };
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

impl Rights {
    fn into_grants(self) -> Vec<Grant> {
        let rights =
            [(Right::Produce, self.produce), (Right::Consume, self.consume), (Right::Admin, self.admin)];
        let grant = |right, stream: String| Grant { right, stream: (stream != "*").then_some(stream) };
        rights
            .into_iter()
            .flat_map(|(right, streams)| streams.into_iter().map(move |stream| grant(right, stream)))
            .collect()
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
    let rows = credentials.iter().map(|Credential { id, name, grants, revoked, quota, groups, .. }| {
        let [write, read] = [quota.write_bytes_per_s, quota.read_bytes_per_s]
            .map(|rate| rate.map_or("-".into(), |it| format!("{it} B/s")));
        let state = if *revoked { "revoked" } else { "valid" };
        let rights =
            grants.iter().map(Grant::to_string).chain(groups.iter().map(|it| format!("groups:{it}")));
        format!("{id}\t{name}\t{state}\t{}\t{write}\t{read}", output::list(rights))
    });
    output::table("ID\tNAME\tSTATE\tRIGHTS\tWRITE QUOTA\tREAD QUOTA", rows)
}
