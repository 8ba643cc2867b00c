//! Files that hold secrets.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

pub(crate) fn load<T: DeserializeOwned>(path: &Path, kind: &'static str) -> Result<T, Error> {
    let text = fs::read_to_string(path).map_err(|error| Error::File(path.into(), error))?;
    // The parser's own error would quote the line, secret and all.
    toml::from_str(&text).map_err(|_| Error::Format(path.into(), kind))
}

/// Only its owner can read it, and it never replaces another file.
pub(crate) fn save(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let text = toml::to_string(value).expect("a table of strings is valid TOML");
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(|error| Error::File(path.into(), error))
}
