//! Things that befall a node's data folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::Random;

const FILES_TO_CORRUPT: usize = 16;
/// Much of a preallocated file is zeros that nobody will read, so look this often for something else.
const TRIES_FOR_DATA: usize = 200;

/// Copies a running node's folder, as a careless backup would.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(copy.parent().expect("it is inside `to`"))?;
        match fs::copy(&file, copy) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Flips a byte in each of some files, and says how many.
pub fn corrupt(folder: &Path, random: &mut Random) -> io::Result<usize> {
    let sized = |path: PathBuf| Some((path.metadata().ok()?.len(), path)).filter(|(size, _)| *size > 0);
    let files: Vec<_> = files(folder).into_iter().filter_map(sized).collect();
    for (size, path) in files.choose_multiple(random, FILES_TO_CORRUPT) {
        let file = File::options().read(true).write(true).open(path)?;
        let (mut position, mut byte) = (0, [0]);
        for _ in 0..TRIES_FOR_DATA {
            position = random.random_range(0..*size);
            file.read_exact_at(&mut byte, position)?;
            if byte != [0] {
                break;
            }
        }
        file.write_all_at(&[!byte[0]], position)?;
    }
    Ok(files.len().min(FILES_TO_CORRUPT))
}

/// The room that it takes on the disk.
pub fn bytes(folder: &Path) -> u64 {
    files(folder).iter().filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}
