//! Listing and deleting in a folder. `object_store` lists one in no order, and hides the files that a crash leaves
//! in the middle of an upload, so that they could never be swept.

use std::io::{self, ErrorKind};
use std::path::Path;

pub(crate) async fn list(
    dir: &Path,
    folder: &str,
    after: &str,
    limit: usize,
) -> object_store::Result<Vec<String>> {
    let (path, folder, after) = (dir.join(folder), folder.to_owned(), after.to_owned());
    blocking(move || {
        let entries = match std::fs::read_dir(path) {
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

pub(crate) async fn delete(dir: &Path, names: Vec<String>) -> object_store::Result<()> {
    let dir = dir.to_owned();
    let remove = move |name| match std::fs::remove_file(dir.join(name)) {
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
