//! Only a node's own user may read its data folder, which has every record and needs no credential.

use std::fs::{self, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use super::FileName;

pub const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
const GROUP_AND_OTHERS: u32 = 0o077;
/// It marks a folder that all users share, such as `/tmp`.
const STICKY: u32 = 0o1000;

/// Options for writing a file that may have to be made.
pub fn file_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).mode(FILE_MODE);
    options
}

/// Shuts other users out of a folder in which an earlier release, or a copy, has left files that they can read.
///
/// The files keep their modes, since a change would void their [stamps](super::stamp) and have them all checked again.
/// A folder that belongs to another user, or to all, is left as it is.
pub fn close_old_folder(path: &Path) -> io::Result<()> {
    let is_exposed = |file: fs::DirEntry| {
        file.file_name().to_str().and_then(FileName::parse).is_some()
            && file.metadata().is_ok_and(|it| it.mode() & GROUP_AND_OTHERS != 0)
    };
    let folder = path.metadata()?;
    let is_ours = folder.uid() == rustix::process::geteuid().as_raw() && folder.mode() & STICKY == 0;
    if is_ours && folder.mode() & GROUP_AND_OTHERS != 0 && fs::read_dir(path)?.flatten().any(is_exposed) {
        fs::set_permissions(path, Permissions::from_mode(folder.mode() & !GROUP_AND_OTHERS))?;
    }
    Ok(())
}
