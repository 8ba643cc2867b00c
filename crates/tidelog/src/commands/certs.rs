//! `tidelog certs`

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use tidelog_protocol::CredentialId;
use tidelog_security::{Authority, Rotation};

use crate::{output, units};

const FILES: &str = "\
It writes these files. Run it again to add hosts. Only --renew and --rotate replace a file.

  node-HOST.toml  for `tidelog node --identity` on that host. Secret
  admin.toml      for `--credentials`. It may do anything. Secret
  ca.pem          for browsers, curl and Prometheus to trust. Public
  authority.toml  needed only to run this again. Secret: keep it off the nodes

A running node takes up a new file by itself.";

#[derive(Debug, clap::Args)]
#[command(after_help = FILES)]
pub struct Args {
    /// The folder to write to
    #[arg(long)]
    dir: PathBuf,
    /// The nodes' host names or IP addresses, without ports
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', value_parser = host)]
    #[arg(required_unless_present_any = ["renew", "rotate", "reissue"])]
    hosts: Vec<String>,
    /// How long the nodes' certificates are valid, such as 90d [default: for ever]
    #[arg(long, value_name = "TIME", value_parser = units::age)]
    valid_for: Option<Duration>,
    /// Give new keys and certificates to --hosts, or else to every host in the folder
    #[arg(long)]
    renew: bool,
    /// Take one of the three steps to a new authority, and renew every host. Hand out all the files before the next step
    #[arg(long, value_name = "STEP", conflicts_with = "hosts")]
    rotate: Option<Step>,
    /// Write credential-ID.toml for these credentials, which the cluster has. It is for after a change of the cluster's key
    #[arg(long, value_name = "ID,ID", value_delimiter = ',')]
    reissue: Vec<CredentialId>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Step {
    /// Trust a new authority beside the old one
    Add,
    /// Sign with the new one
    Switch,
    /// Stop trusting the old one
    Retire,
}

pub fn run(Args { dir, mut hosts, valid_for, renew, rotate, reissue }: Args) -> Result<()> {
    let (path, is_rotating) = (dir.join("authority.toml"), rotate.is_some());
    let renews = renew || is_rotating;
    // In a mistyped folder, a renewal must not found another cluster.
    let mut authority = if renews || hosts.is_empty() || path.exists() {
        Authority::load(&path)?
    } else {
        Authority::generate()?
    };
    if hosts.is_empty() {
        hosts = hosts_in(&dir).with_context(|| format!("cannot list {}", dir.display()))?;
    }
    match rotate {
        Some(Step::Add) => authority.rotate(Rotation::Add)?,
        Some(Step::Switch) => authority.rotate(Rotation::Switch)?,
        Some(Step::Retire) => authority.rotate(Rotation::Retire)?,
        None => {}
    }
    std::fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    write(&path, is_rotating, |path| Ok(authority.save(path)?))?;
    write(&dir.join("ca.pem"), is_rotating, |path| Ok(std::fs::write(path, authority.bundle())?))?;
    write(&dir.join("admin.toml"), is_rotating, |path| Ok(authority.first_credentials()?.save(path)?))?;
    for id in reissue {
        let path = dir.join(format!("credential-{id}.toml"));
        write(&path, true, |path| Ok(authority.credentials_of(id)?.save(path)?))?;
    }
    let expires_at = valid_for.and_then(|time| SystemTime::now().checked_add(time));
    hosts.iter().try_for_each(|host| {
        let path = dir.join(format!("node-{host}.toml"));
        write(&path, renews, |path| Ok(authority.issue(host, expires_at)?.save(path)?))
    })
}

fn hosts_in(dir: &Path) -> std::io::Result<Vec<String>> {
    let mut hosts = Vec::new();
    for entry in dir.read_dir()? {
        let name = entry?.file_name();
        hosts.extend(
            name.to_str()
                .and_then(|name| name.strip_prefix("node-")?.strip_suffix(".toml"))
                .map(String::from),
        );
    }
    hosts.sort();
    Ok(hosts)
}

/// A file is replaced in one step, so a crash leaves the old one or the new.
fn write(path: &Path, may_replace: bool, save: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let verb = if !path.exists() {
        save(path).map(|()| "Wrote")?
    } else if may_replace {
        let draft = path.with_added_extension("new");
        let _ = std::fs::remove_file(&draft);
        save(&draft)?;
        std::fs::rename(&draft, path).with_context(|| format!("cannot replace {}", path.display()))?;
        "Replaced"
    } else {
        "Kept"
    };
    output::line(format_args!("{verb} {}", path.display()))
}

fn host(text: &str) -> Result<String, &'static str> {
    let is_name = !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || ".-".contains(c));
    let is_address = text.parse::<std::net::IpAddr>().is_ok();
    (is_name || is_address).then(|| text.into()).ok_or("give a host name or an IP address, without a port")
}
