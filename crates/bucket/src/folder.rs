//! Listing, deleting and uploading in a folder. `object_store` lists one in no order, and hides the files that a
//! crash leaves in the middle of an upload, so that they could never be swept. It also syncs an upload all at once,
//! which holds up the logs of any node on the same disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;

/// The most that an upload leaves unsynced.
const SYNC_BYTES: usize = 1 << 20;

/// An object that is being written, under a name that a sweep knows.
pub(crate) struct Upload {
    file: File,
    unfinished: PathBuf,
    path: PathBuf,
}

impl Upload {
    pub async fn begin(dir: &Path, name: &str) -> object_store::Result<Self> {
        let (unfinished, path) = (dir.join(format!("{name}#0")), dir.join(name));
        blocking(move || {
            path.parent().map(fs::create_dir_all).transpose()?;
            Ok(Self { file: File::create(&unfinished)?, unfinished, path })
        })
        .await
    }

    pub async fn add(mut self, part: Bytes) -> object_store::Result<Self> {
        blocking(move || {
            for piece in part.chunks(SYNC_BYTES) {
                self.file.write_all(piece)?;
                self.file.sync_data()?;
            }
            Ok(self)
        })
        .await
    }

    pub async fn finish(self) -> object_store::Result<()> {
        blocking(move || {
            fs::rename(&self.unfinished, &self.path)?;
            // Its folder may be new too.
            self.path.ancestors().skip(1).take(2).try_for_each(|folder| File::open(folder)?.sync_all())
        })
        .await
    }
}

pub(crate) async fn list(
    dir: &Path,
    folder: &str,
    after: &str,
    limit: usize,
) -> object_store::Result<Vec<String>> {
    let (path, folder, after) = (dir.join(folder), folder.to_owned(), after.to_owned());
    blocking(move || {
        let entries = match fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let names = entries.map(|entry| Ok(format!("{folder}/{}", entry?.file_name().to_string_lossy())));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| *name > after);
        names.sort_unstable();
        names.truncate(limit);
        Ok(names)
    })
    .await
}

pub(crate) async fn sizes(dir: &Path, names: Vec<String>) -> object_store::Result<Vec<(String, u64)>> {
    let dir = dir.to_owned();
    let measure = move |name: String| match fs::metadata(dir.join(&name)) {
        // It has just been renamed or deleted. To leave it out would make this seem the end of the listing.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok((name, 0)),
        found => Ok((name, found?.len())),
    };
    blocking(move || names.into_iter().map(measure).collect()).await
}

pub(crate) async fn delete(dir: &Path, names: Vec<String>) -> object_store::Result<()> {
    let dir = dir.to_owned();
    let remove = move |name| match fs::remove_file(dir.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    blocking(move || names.into_iter().try_for_each(remove)).await
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> object_store::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(crate::unwrap_io)
}
