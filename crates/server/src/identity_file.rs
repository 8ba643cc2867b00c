//! Taking up a node's identity file again when it is replaced, and any certificate of its company's.
//!
//! The file is read at intervals, so that whatever delivers it need not signal the node, and may copy it, rename it
//! or switch a link to it. Connections that are open stay as they are.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_security::{CompanyCertificate, Error, NodeIdentity};

const READ_EVERY: Duration = Duration::from_secs(1);

/// A node's identity, and where it comes from.
#[derive(Clone, Debug)]
pub struct IdentityFile {
    path: PathBuf,
    pub(crate) identity: NodeIdentity,
    company: Option<CompanyCertificate>,
    is_rejected: Arc<AtomicBool>,
}

impl IdentityFile {
    /// Reads a file that `tidelog certs` wrote. Its certificate must be valid now.
    pub fn open(path: PathBuf, company: Option<CompanyCertificate>) -> Result<Self> {
        let identity = NodeIdentity::load(&path)?.showing(company.clone());
        identity.verify().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { path, identity, company, is_rejected: Arc::default() })
    }

    /// Whether some file is not the one in use. The node would then not start again.
    pub(crate) fn is_rejected(&self) -> bool {
        self.is_rejected.load(Relaxed)
    }

    /// On a thread of its own, since a file system may hang.
    pub(crate) fn watch(&self) -> std::io::Result<()> {
        let file = self.clone();
        std::thread::Builder::new().name("identity".into()).spawn(move || file.reload_for_ever()).map(drop)
    }

    fn reload_for_ever(self) {
        let (mut of_identity, mut of_company) = (None, None);
        loop {
            std::thread::sleep(READ_EVERY);
            tell("the identity file", &self.path, self.identity.reload(&self.path), &mut of_identity);
            if let Some(company) = &self.company {
                tell("the certificate for clients", company.path(), company.reload(), &mut of_company);
            }
            self.is_rejected.store(of_identity.is_some() || of_company.is_some(), Relaxed);
        }
    }
}

/// Logs the outcome of a reload, if that is news.
fn tell(what: &str, path: &Path, outcome: Result<bool, Error>, last_error: &mut Option<String>) {
    let (path, error) = (path.display(), outcome.as_ref().err().map(ToString::to_string));
    // Some errors end with the time, which is no news.
    let kind = error.as_ref().map(|error| error.replace(|c: char| c.is_ascii_digit(), ""));
    let has_changed = std::mem::replace(last_error, kind) != *last_error;
    match outcome {
        Ok(is_new) if is_new || has_changed => tracing::info!(%path, "reloaded {what}"),
        Err(_) if has_changed => {
            tracing::warn!(%path, error, "rejected {what}, and kept the old certificates")
        }
        _ => {}
    }
}
