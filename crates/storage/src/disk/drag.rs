//! A slow disk on demand, for drills: a file named `sync-delay-ms` in the data folder, holding a number.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// What is added to every sync. Without the file, nothing is.
#[derive(Default)]
pub struct Drag {
    delay_ms: AtomicU64,
}

impl Drag {
    pub fn refresh(&self, folder: &Path) {
        let text = fs::read_to_string(folder.join("sync-delay-ms")).unwrap_or_default();
        self.delay_ms.store(text.trim().parse().unwrap_or(0), Ordering::Relaxed);
    }

    #[allow(clippy::disallowed_methods, reason = "only the real disk has one")]
    pub fn wait(&self, folder: &Path) {
        // Whoever else reads the file may be waiting for this very sync, and for more after it.
        if self.delay_ms.load(Ordering::Relaxed) > 0 {
            self.refresh(folder);
        }
        std::thread::sleep(Duration::from_millis(self.delay_ms.load(Ordering::Relaxed)));
    }
}
