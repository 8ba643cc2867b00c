//! `tidelog certs`

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidelog_security::Authority;

use crate::output;

const FILES: &str = "\
It writes these files, and never replaces one. Run it again to add hosts.

  node-HOST.toml  for `tidelog node --identity` on that host. Secret
  admin.toml      for `--credentials`. It may do anything. Secret
  ca.pem          for browsers, curl and Prometheus to trust. Public
  authority.toml  needed only to add hosts. Secret: keep it off the nodes";

#[derive(Debug, clap::Args)]
#[command(after_help = FILES)]
pub struct Args {
    /// The folder to write to
    #[arg(long)]
    dir: PathBuf,
    /// The nodes' host names or IP addresses, without ports
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', required = true, value_parser = host)]
    hosts: Vec<String>,
}

pub fn run(Args { dir, hosts }: Args) -> Result<()> {
    std::fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let path = dir.join("authority.toml");
    write_once(&path, |path| Ok(Authority::generate()?.save(path)?))?;
    let authority = Authority::load(&path)?;
    write_once(&dir.join("ca.pem"), |path| Ok(std::fs::write(path, authority.certificate())?))?;
    write_once(&dir.join("admin.toml"), |path| Ok(authority.first_credentials()?.save(path)?))?;
    hosts.iter().try_for_each(|host| {
        write_once(&dir.join(format!("node-{host}.toml")), |path| Ok(authority.issue(host)?.save(path)?))
    })
}

fn write_once(path: &Path, write: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let verb = if path.exists() { "Kept" } else { write(path).map(|()| "Wrote")? };
    output::line(format_args!("{verb} {}", path.display()))
}

fn host(text: &str) -> Result<String, &'static str> {
    let is_name = !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || ".-".contains(c));
    let is_address = text.parse::<std::net::IpAddr>().is_ok();
    (is_name || is_address).then(|| text.into()).ok_or("give a host name or an IP address, without a port")
}
