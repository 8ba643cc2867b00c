//! Listing, deleting and uploading in a folder. `object_store` lists one in no order, and hides the files that a
//! crash leaves in the middle of an upload, so that they could never be swept. It also syncs an upload all at once,
//! which holds up the logs of any node on the same disk.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidelog_storage::patiently;
use tidelog_tiering::{Cursor, LISTING_LENGTH, Listed};

/// The most that an upload leaves unsynced.
const SYNC_BYTES: usize = 1 << 20;

/// Each part of a listing reads the whole folder, so a large one has longer parts.
const MAX_PARTS: usize = 4;
const OTHERS: u32 = 0o007;
const OTHERS_WRITE: u32 = 0o002;
const GROUP_WRITE: u32 = 0o020;

/// An object that is being written, under a name that a sweep knows.
pub(crate) struct Upload {
    file: File,
    unfinished: PathBuf,
    path: PathBuf,
}

impl Upload {
    pub async fn begin(dir: &Path, name: &str) -> object_store::Result<Self> {
        let (unfinished, path) = (dir.join(format!("{name}#0")), dir.join(name));
        make_folder_for(dir, name).await?;
        blocking(move || Ok(Self { file: patiently(|| File::create(&unfinished))?, unfinished, path })).await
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
            patiently(|| fs::rename(&self.unfinished, &self.path))?;
            // Its folder may be new too.
            self.path
                .ancestors()
                .skip(1)
                .take(2)
                .try_for_each(|folder| patiently(|| File::open(folder))?.sync_all())
        })
        .await
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Rights {
    pub user: u32,
    pub group: u32,
    pub mode: u32,
}

impl Rights {
    fn of(folder: &Path) -> io::Result<Self> {
        folder.metadata().map(|it| Self { user: it.uid(), group: it.gid(), mode: it.mode() })
    }

    /// Whether all who may write in the store's `top` folder could still read this one. Root may have made it, in a salvage.
    pub fn may_be_closed_within(self, top: Self) -> bool {
        (top.user == self.user || top.user == 0)
            && (top.group == self.group || top.mode & GROUP_WRITE == 0)
            && (top.mode | self.mode) & OTHERS_WRITE == 0
    }
}

/// Objects need no credential, so their folders are closed to all but their owner and its group, unless that shuts a node out.
pub(crate) async fn make_folder_for(dir: &Path, name: &str) -> object_store::Result<()> {
    let (dir, folder) = (dir.to_owned(), name.rsplit_once('/').map(|(folder, _)| dir.join(folder)));
    repeatable(move || {
        let Some(folder) = &folder else { return fs::create_dir_all(&dir) };
        fs::create_dir_all(folder)?;
        let own @ Rights { mode, .. } = Rights::of(folder)?;
        if mode & OTHERS != 0 && own.may_be_closed_within(Rights::of(&dir)?) {
            // It may be another user's, or on a file system that has no modes.
            _ = fs::set_permissions(folder, Permissions::from_mode(mode & !OTHERS));
        }
        Ok(())
    })
    .await
}

/// It lists in order, so a token is the last name that was listed.
pub(crate) async fn list(dir: &Path, folder: &str, from: Cursor) -> object_store::Result<Listed> {
    let (dir, folder) = (dir.to_owned(), folder.to_owned());
    let after = match from {
        Cursor::Start => String::new(),
        Cursor::Near(name) | Cursor::Token(name) => name,
    };
    repeatable(move || {
        let entries = match fs::read_dir(dir.join(&folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Listed::default()),
            entries => entries?,
        };
        let names = entries.map(|entry| Ok(format!("{folder}/{}", entry?.file_name().to_string_lossy())));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        let length = LISTING_LENGTH.max(names.len().div_ceil(MAX_PARTS));
        names.retain(|name| *name > after);
        names.sort_unstable();
        let next = (names.len() > length).then(|| Cursor::Token(names[length - 1].clone()));
        let measure = |name: String| match fs::metadata(dir.join(&name)) {
            // It has just been renamed or deleted.
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            found => Some(found.map(|it| (name, it.len()))),
        };
        let objects = names.into_iter().take(length).filter_map(measure).collect::<io::Result<_>>()?;
        Ok(Listed { objects, next })
    })
    .await
}

pub(crate) async fn delete(dir: &Path, names: Vec<String>) -> object_store::Result<()> {
    let dir = dir.to_owned();
    let remove = move |name: &String| match fs::remove_file(dir.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    repeatable(move || names.iter().try_for_each(&remove)).await
}

async fn repeatable<T: Send + 'static>(
    work: impl FnMut() -> io::Result<T> + Send + 'static,
) -> object_store::Result<T> {
    blocking(|| patiently(work)).await
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> object_store::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(crate::unwrap_io)
}
