//! `tidelog credential create | list | revoke`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidelog_protocol::{Credential, CredentialId, Grant, Right};

use crate::output;
use crate::session::Session;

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
    },
    /// Show every credential
    List,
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

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let client = session.client()?;
    match action {
        Action::Create { name, out, rights } => {
            let ours = client.options().credentials.as_ref().context(NOT_SECURED)?;
            ensure!(!out.exists(), "{} exists already: give another --out", out.display());
            let proof = client.admin().issue_credential(&name, rights.into_grants()).await?;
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
        return credentials.iter().try_for_each(|Credential { id, name, grants, revoked }| {
            let grants: Vec<_> = grants.iter().map(Grant::to_string).collect();
            output::line(json!({"id": id.to_string(), "name": name, "grants": grants, "revoked": revoked}))
        });
    }
    let rows = credentials.iter().map(|Credential { id, name, grants, revoked }| {
        format!("{id}\t{name}\t{}\t{}", if *revoked { "revoked" } else { "valid" }, output::list(grants))
    });
    output::table("ID\tNAME\tSTATE\tRIGHTS", rows)
}
