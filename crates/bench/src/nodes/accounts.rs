//! What the node processes have used, by the operating system's accounts, through kills and restarts.

use std::fs;
use std::ops::{Add, Sub};
use std::sync::Mutex;
use std::time::Duration;

use tidelog_protocol::FastMap;

use super::sockets::{inodes_of, sockets};
use super::traffic::{Traffic, Zone};

/// A paused node must not hold up the others' figures for long.
const SCRAPE_PATIENCE: Duration = Duration::from_millis(250);

/// Counters that only rise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub disk_bytes: f64,
    pub network_bytes: f64,
    pub cross_zone_bytes: f64,
    pub metadata_requests: f64,
    pub redirects: f64,
    /// What was read from files for readers, and what they got of it.
    pub scanned_bytes: f64,
    pub yielded_bytes: f64,
    /// Time in long writes to the write-ahead log, and in long turns.
    pub wal_stalled_s: f64,
    pub loop_stalled_s: f64,
}

/// The whole cluster at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statement {
    pub usage: Usage,
    /// Of the largest node.
    pub rss_mb: f64,
    /// How many are running, and the most that any of them says are wanted.
    pub nodes: usize,
    pub wanted_nodes: usize,
    /// The processor time that this virtual machine's host has ever withheld.
    pub stolen_s: Option<f64>,
}

/// What the cluster holds at one moment, of the things that could leak. None where it cannot be seen.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// Of the largest node.
    pub rss_mb: Option<f64>,
    /// Of the node with the most.
    pub open_files: Option<f64>,
    /// Of all nodes, since records move between them.
    pub disk_mb: Option<f64>,
}

/// One run of one node.
#[derive(Clone, Debug)]
pub struct Process {
    pub node: usize,
    pub pid: u32,
    pub http: String,
    pub listen_port: u16,
    pub zone: Option<Zone>,
}

impl Process {
    pub fn new(node: usize, pid: u32, listen: &str, http: &str) -> Self {
        let listen_port = listen.rsplit(':').next().and_then(|port| port.parse().ok()).unwrap_or(0);
        Self { node, pid, http: http.into(), listen_port, zone: None }
    }

    pub fn rss_mb(&self) -> Option<f64> {
        let mut statement = Statement::default();
        read_proc(self.pid, &mut statement).map(|()| statement.rss_mb)
    }

    pub fn open_files(&self) -> Option<f64> {
        Some(fs::read_dir(format!("/proc/{}/fd", self.pid)).ok()?.count() as f64)
    }

    /// The nodes of somebody else's cluster that run on this machine: those that have one of its
    /// `addresses` as their own or as a seed.
    pub fn neighbours(addresses: &str) -> Vec<Self> {
        let recognise = |entry: fs::DirEntry| {
            let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let words: Vec<&str> = command_line.split(['\0', '=']).collect();
            let flag = |name| words.iter().skip_while(|word| **word != name).nth(1).copied();
            let named = ["--listen", "--advertise", "--seeds"].into_iter().filter_map(flag);
            let is_ours =
                named.flat_map(|list| list.split(',')).any(|a| addresses.split(',').any(|b| a == b));
            let pid = entry
                .file_name()
                .to_str()?
                .parse()
                .ok()
                .filter(|_| is_ours && words.get(1) == Some(&"node"))?;
            Some(Self::new(0, pid, flag("--listen")?, flag("--http")?))
        };
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(recognise).collect()
    }
}

#[derive(Debug, Default)]
pub struct Accounts(Mutex<Books>);

#[derive(Debug, Default)]
struct Books {
    running: Vec<(Process, Statement)>,
    /// What has been used by processes that are gone.
    closed: Usage,
    traffic: Traffic,
}

impl Accounts {
    pub fn open(&self, process: Process) {
        self.books().running.push((process, Statement::default()));
    }

    /// Takes the last figures of nodes that are about to be killed.
    pub fn close(&self, nodes: &[usize]) {
        let books = &mut *self.books();
        for (process, mut statement) in books.running.extract_if(.., |(p, _)| nodes.contains(&p.node)) {
            read_proc(process.pid, &mut statement);
            books.closed = books.closed + statement.usage;
        }
    }

    pub fn processes(&self) -> Vec<Process> {
        self.books().running.iter().map(|(process, _)| process.clone()).collect()
    }

    /// Brings every figure up to date. It blocks.
    pub fn statement(&self) -> Statement {
        for (process, statement) in &mut self.books().running {
            read_proc(process.pid, statement);
        }
        // These two are slow, and a kill must not wait for them.
        self.count_traffic();
        let scrape = |process: Process| Some((process.pid, scrape(&process.http)?));
        let pages: FastMap<u32, String> = self.processes().into_iter().filter_map(scrape).collect();

        let books = &mut *self.books();
        let mut total = Statement { usage: books.closed, nodes: books.running.len(), ..Statement::default() };
        total.stolen_s = stolen_s();
        total.usage.network_bytes = books.traffic.all.bytes();
        total.usage.cross_zone_bytes = books.traffic.across_zones.bytes();
        for (process, Statement { usage, rss_mb, .. }) in &mut books.running {
            if let Some(page) = pages.get(&process.pid) {
                usage.metadata_requests = counter(page, "tidelog_metadata_requests_total");
                total.wanted_nodes = total.wanted_nodes.max(counter(page, "tidelog_wanted_nodes") as usize);
                usage.wal_stalled_s = counter(page, "tidelog_wal_stalled_seconds_total");
                usage.loop_stalled_s = counter(page, "tidelog_loop_stalled_seconds_total");
                usage.redirects = counter(page, "tidelog_redirects_total");
                usage.scanned_bytes = counter(page, "tidelog_scanned_bytes_total");
                usage.yielded_bytes = counter(page, "tidelog_delivered_from_files_bytes_total");
            }
            total = Statement { usage: total.usage + *usage, rss_mb: total.rss_mb.max(*rss_mb), ..total };
        }
        total
    }

    /// Notes the zones of clients' sockets, by their cookies.
    pub fn note_clients(&self, sockets: Vec<(u64, Zone)>) {
        let traffic = &mut self.books().traffic;
        sockets.into_iter().for_each(|(cookie, zone)| traffic.note_client(cookie, zone));
    }

    fn count_traffic(&self) {
        let (Ok(sockets), processes) = (sockets(), self.processes()) else { return };
        let ports = processes.iter().map(|it| (it.listen_port, it.zone)).collect();
        let mut nodes_sockets = FastMap::default();
        if self.books().traffic.has_strangers(&sockets, &ports) {
            for (pid, zone) in processes.iter().filter_map(|it| Some((it.pid, it.zone?))) {
                nodes_sockets.extend(inodes_of(pid).map(|inode| (inode, zone)));
            }
        }
        self.books().traffic.count(&sockets, &ports, &nodes_sockets);
    }

    fn books(&self) -> std::sync::MutexGuard<'_, Books> {
        self.0.lock().expect("bookkeeping does not panic")
    }
}

/// Leaves the last figures in place if the process has gone.
fn read_proc(pid: u32, statement: &mut Statement) -> Option<()> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Numbered as in proc_pid_stat(5), where the name, which may hold anything, is field 2.
    let field = |n: usize| stat.rsplit_once(") ")?.1.split(' ').nth(n - 3)?.parse::<f64>().ok();
    statement.usage.cpu_s = (field(14)? + field(15)?) / rustix::param::clock_ticks_per_second() as f64;
    statement.rss_mb = field(24)? * rustix::param::page_size() as f64 / 1e6;
    let io = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    statement.usage.disk_bytes = counter(&io, "write_bytes:");
    Some(())
}

fn stolen_s() -> Option<f64> {
    let ticks: f64 = fs::read_to_string("/proc/stat").ok()?.split_whitespace().nth(8)?.parse().ok()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

fn scrape(http: &str) -> Option<String> {
    let request = ureq::get(format!("http://{http}/metrics"));
    let request = request.config().proxy(None).timeout_global(Some(SCRAPE_PATIENCE)).build();
    request.call().ok()?.body_mut().read_to_string().ok()
}

/// The sum of the numbers on the lines that begin with `name`.
fn counter(text: &str, name: &str) -> f64 {
    text.lines().filter_map(|line| line.strip_prefix(name)?.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

impl Usage {
    fn zip(self, other: Self, combine: fn(f64, f64) -> f64) -> Self {
        Self {
            cpu_s: combine(self.cpu_s, other.cpu_s),
            disk_bytes: combine(self.disk_bytes, other.disk_bytes),
            network_bytes: combine(self.network_bytes, other.network_bytes),
            cross_zone_bytes: combine(self.cross_zone_bytes, other.cross_zone_bytes),
            metadata_requests: combine(self.metadata_requests, other.metadata_requests),
            redirects: combine(self.redirects, other.redirects),
            scanned_bytes: combine(self.scanned_bytes, other.scanned_bytes),
            yielded_bytes: combine(self.yielded_bytes, other.yielded_bytes),
            wal_stalled_s: combine(self.wal_stalled_s, other.wal_stalled_s),
            loop_stalled_s: combine(self.loop_stalled_s, other.loop_stalled_s),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, f64::add)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, f64::sub)
    }
}
