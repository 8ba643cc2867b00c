//! `tidelog credential create | list | quota | revoke`

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidelog_protocol::{Credential, CredentialId, Grant, Quota, QuotaChange, Right};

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
    /// Take a credential's rights away for good, and close its connections
    Revoke {
        /// As `tidelog credential list` shows it
        id: CredentialId,
    },
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = true)]
struct Rights {
    /// The streams that it may write, or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',')]
    produce: Vec<String>,
    /// The streams that it may read, or '*' for all
    #[arg(long, value_name = "STREAMS", value_delimiter = ',')]
    consume: Vec<String>,
    /// The streams that it may do anything to, or '*' for all and the cluster itself
    #[arg(long, value_name = "STREAMS", value_delimiter = ',')]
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

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let client = session.client()?;
    match action {
        Action::Create { name, out, rights, quotas } => {
            let ours = client.options().credentials.as_ref().context(NOT_SECURED)?;
            ensure!(!out.exists(), "{} exists already: give another --out", out.display());
            let quota = Quota::default().changed(quotas.into());
            let proof =
                client.admin().issue_credential_with_quota(&name, rights.into_grants(), quota).await?;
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
        return credentials.iter().try_for_each(|Credential { id, name, grants, revoked, quota }| {
            let grants: Vec<_> = grants.iter().map(Grant::to_string).collect();
            output::line(json!({
                "id": id.to_string(),
                "name": name,
                "grants": grants,
                "revoked": revoked,
                "write_quota": quota.write_bytes_per_s,
                "read_quota": quota.read_bytes_per_s,
            }))
        });
    }
    let rows = credentials.iter().map(|Credential { id, name, grants, revoked, quota }| {
        let [write, read] = [quota.write_bytes_per_s, quota.read_bytes_per_s]
            .map(|rate| rate.map_or("-".into(), |it| format!("{it} B/s")));
        let state = if *revoked { "revoked" } else { "valid" };
        format!("{id}\t{name}\t{state}\t{}\t{write}\t{read}", output::list(grants))
    });
    output::table("ID\tNAME\tSTATE\tRIGHTS\tWRITE QUOTA\tREAD QUOTA", rows)
}
