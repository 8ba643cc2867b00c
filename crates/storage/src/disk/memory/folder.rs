//! Files and their names, each both as they are and as they were when last synced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::Rng;
use tidelog_protocol::{NodeId, Random};

use crate::WriteError;
use crate::disk::{FileName, SECTOR_BYTES, Tally};

pub type Inode = u64;

#[derive(Clone, Default)]
pub struct Folder {
    pub files: BTreeMap<Inode, File>,
    pub names: BTreeMap<FileName, Inode>,
    synced_names: BTreeMap<FileName, Inode>,
    unsynced_links: Vec<Link>,
    pub next_inode: Inode,
    /// How many times over the folder has been copied.
    pub copies: u64,
    pub written_bytes: u64,
    pub capacity_bytes: Option<u64>,
    /// The node that the machine remembers, and how far it had got.
    pub remembered: Option<(NodeId, Option<Tally>)>,
    pub remembered_ends: Vec<u8>,
    pub syncs_fail: bool,
    pub unreadable: Option<FileName>,
    pub changes_until_outage: Option<u64>,
}

/// A creation, a rename or a removal.
#[derive(Clone, Copy)]
pub struct Link {
    pub inode: Inode,
    pub from: Option<FileName>,
    pub to: Option<FileName>,
}

#[derive(Clone, Default)]
pub struct File {
    pub bytes: Vec<u8>,
    synced_len: usize,
    pub is_stamped: bool,
    /// What each sector that has changed since the last sync held then, by where it starts.
    synced_sectors: BTreeMap<usize, Box<[u8; SECTOR_BYTES]>>,
    /// What the disk holds of each sector that is only in the cache, since its write failed.
    failed_sectors: BTreeMap<usize, Box<[u8; SECTOR_BYTES]>>,
}

impl Folder {
    pub fn inode(&self, name: FileName) -> Option<Inode> {
        self.names.get(&name).copied()
    }

    pub fn file(&mut self, name: FileName) -> Option<&mut File> {
        let inode = self.inode(name)?;
        Some(self.files.entry(inode).or_default())
    }

    /// The file, made if need be.
    pub fn create(&mut self, name: FileName) -> &mut File {
        if !self.names.contains_key(&name) {
            self.next_inode += 1;
            self.link(Link { inode: self.next_inode, from: None, to: Some(name) });
        }
        self.files.entry(self.names[&name]).or_default()
    }

    /// The file, made if need be, and at least this long.
    pub fn grow(&mut self, name: FileName, len: usize) -> Result<&mut File, WriteError> {
        let growth = len.saturating_sub(self.create(name).bytes.len());
        if growth > 0 && self.capacity_bytes.is_some_and(|limit| self.used_bytes() + growth as u64 > limit) {
            return Err(WriteError::Full);
        }
        let file = self.create(name);
        file.bytes.resize(file.bytes.len() + growth, 0);
        Ok(file)
    }

    pub fn link(&mut self, link: Link) {
        link.apply(&mut self.names);
        self.unsynced_links.push(link);
    }

    pub fn settle_names(&mut self) {
        self.synced_names = self.names.clone();
        self.unsynced_links.clear();
        let named: BTreeSet<_> = self.names.values().collect();
        self.files.retain(|inode, _| named.contains(inode));
    }

    /// Keeps a random part of what was not synced.
    pub fn lose_unsynced(&mut self, random: &mut Random) {
        let keep_chance = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let mut names = self.synced_names.clone();
        self.unsynced_links
            .iter()
            .filter(|_| random.random_bool(0.5))
            .for_each(|link| link.apply(&mut names));
        self.names = names;
        self.settle_names();
        self.files.values_mut().for_each(|file| file.tear(random, keep_chance));
    }

    pub fn used_bytes(&self) -> u64 {
        self.names
            .values()
            .filter_map(|inode| self.files.get(inode))
            .map(|file| file.bytes.len() as u64)
            .sum()
    }
}

impl Link {
    fn apply(&self, names: &mut BTreeMap<FileName, Inode>) {
        if let Some(from) = self.from {
            names.remove(&from);
        }
        if let Some(to) = self.to {
            names.insert(to, self.inode);
        }
    }
}

impl File {
    /// Remembers what `range` held at the last sync, before it changes.
    pub fn unsync(&mut self, range: Range<usize>) {
        self.is_stamped = false;
        for start in (range.start - range.start % SECTOR_BYTES..range.end).step_by(SECTOR_BYTES) {
            self.synced_sectors.extend(self.failed_sectors.remove_entry(&start));
            self.synced_sectors.entry(start).or_insert_with(|| {
                let held = &self.bytes[start..self.bytes.len().min(start + SECTOR_BYTES)];
                let mut sector = Box::new([0; SECTOR_BYTES]);
                sector[..held.len()].copy_from_slice(held);
                sector
            });
        }
    }

    pub fn sync(&mut self) {
        self.synced_len = self.bytes.len();
        self.synced_sectors.clear();
    }

    pub fn give_up_writing(&mut self) {
        self.failed_sectors.append(&mut self.synced_sectors);
    }

    pub fn evict(&mut self, range: Range<usize>) {
        self.failed_sectors.retain(|start, sector| {
            if range.contains(start) {
                self.bytes.iter_mut().skip(*start).zip(&**sector).for_each(|(byte, held)| *byte = *held);
            }
            !range.contains(start)
        });
    }

    fn tear(&mut self, random: &mut Random, keep_chance: f64) {
        self.evict(0..usize::MAX);
        if !random.random_bool(keep_chance) {
            self.bytes.resize(self.synced_len, 0);
        }
        for (start, sector) in &self.synced_sectors {
            if !random.random_bool(keep_chance) {
                self.bytes.iter_mut().skip(*start).zip(&**sector).for_each(|(byte, synced)| *byte = *synced);
            }
        }
        self.sync();
    }
}
