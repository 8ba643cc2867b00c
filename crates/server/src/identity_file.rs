//! Taking up a node's identity file again when it is replaced.
//!
//! The file is read at intervals, so that whatever delivers it need not signal the node, and may copy it, rename it
//! or switch a link to it. Connections that are open stay as they are.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_security::NodeIdentity;

const READ_EVERY: Duration = Duration::from_secs(1);

/// A node's identity, and where it comes from.
#[derive(Clone, Debug)]
pub struct IdentityFile {
    path: PathBuf,
    pub(crate) identity: NodeIdentity,
    is_rejected: Arc<AtomicBool>,
}

impl IdentityFile {
    /// Reads a file that `tidelog certs` wrote. Its certificate must be valid now.
    pub fn open(path: PathBuf) -> Result<Self> {
        let identity = NodeIdentity::load(&path)?;
        identity.verify().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { path, identity, is_rejected: Arc::default() })
    }

    /// Whether the file is not the one in use. The node would then not start again.
    pub(crate) fn is_rejected(&self) -> bool {
        self.is_rejected.load(Relaxed)
    }

    /// On a thread of its own, since a file system may hang.
    pub(crate) fn watch(&self) -> std::io::Result<()> {
        let file = self.clone();
        std::thread::Builder::new().name("identity".into()).spawn(move || file.reload_for_ever()).map(drop)
    }

    fn reload_for_ever(self) {
        let (path, mut last_error) = (self.path.display(), None);
        loop {
            std::thread::sleep(READ_EVERY);
            let outcome = self.identity.reload(&self.path);
            let error = outcome.as_ref().err().map(ToString::to_string);
            // Some errors end with the time, which is no news.
            let kind = error.as_ref().map(|error| error.replace(|c: char| c.is_ascii_digit(), ""));
            let has_changed = std::mem::replace(&mut last_error, kind) != last_error;
            match outcome {
                Ok(is_new) if is_new || has_changed => tracing::info!(%path, "reloaded the identity file"),
                Err(_) if has_changed => {
                    tracing::warn!(%path, error, "rejected the identity file, and kept the old certificates");
                }
                _ => {}
            }
            self.is_rejected.store(last_error.is_some(), Relaxed);
        }
    }
}
