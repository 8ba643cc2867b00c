//! Running the program, and reading what it prints.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{PATIENCE, eventually};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidelog");

/// The program with these arguments, which are separated by spaces.
pub fn tidelog(args: &str) -> Run {
    let mut command = Command::new(PROGRAM);
    command.env_remove("TIDELOG_CLUSTER").env_remove("TIDELOG_CREDENTIALS").env_remove("TIDELOG_RESTORE_AS");
    Run::new(command, args)
}

pub struct Run {
    command: Command,
    input: Vec<u8>,
}

impl Run {
    pub fn new(mut command: Command, args: &str) -> Self {
        command.args(args.split_whitespace());
        Self { command, input: Vec::new() }
    }

    pub fn env(mut self, name: &str, value: impl AsRef<std::ffi::OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    pub fn input(self, input: impl Into<Vec<u8>>) -> Self {
        Self { input: input.into(), ..self }
    }

    /// Runs it to its end.
    #[track_caller]
    pub fn run(mut self) -> Ran {
        let input = std::mem::take(&mut self.input);
        let mut running = self.spawn();
        let mut stdin = running.stdin();
        std::thread::spawn(move || stdin.write_all(&input));
        running.finish()
    }

    /// Runs it, expects success, and gives every line of JSON.
    #[track_caller]
    pub fn lines(self) -> Vec<Value> {
        self.run().succeeded().json()
    }

    /// The same for a command that prints exactly one.
    #[track_caller]
    pub fn json(self) -> Value {
        let [only] = self.lines().try_into().expect("one line of JSON");
        only
    }

    #[track_caller]
    pub fn succeeds(self) -> String {
        self.run().succeeded().stdout.join("\n")
    }

    /// Runs it, and expects this exit code and these words on standard error.
    #[track_caller]
    pub fn fails(self, code: i32, words: &str) -> Ran {
        let ran = self.run();
        assert!(ran.code == Some(code) && ran.stderr.contains(words), "wanted {code} and `{words}`: {ran:?}");
        ran
    }

    pub fn spawn(mut self) -> Running {
        let stderr = tempfile::tempfile().unwrap();
        self.command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr.try_clone().unwrap());
        let mut child = self.command.spawn().unwrap();
        let (stdout, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), channel());
        std::thread::spawn(move || {
            stdout.lines().try_for_each(|line| sender.send((Instant::now(), line.unwrap())))
        });
        Running { child, lines, stderr }
    }
}

/// It is killed when this is dropped.
pub struct Running {
    child: Child,
    lines: Receiver<(Instant, String)>,
    stderr: File,
}

impl Running {
    pub fn stdin(&mut self) -> ChildStdin {
        self.child.stdin.take().unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits for the next line, and says when it was printed. `None` once the output has ended.
    #[track_caller]
    pub fn next_line(&self) -> Option<(Instant, String)> {
        let line = self.lines.recv_timeout(PATIENCE);
        assert_ne!(line, Err(RecvTimeoutError::Timeout), "the program has fallen silent");
        line.ok()
    }

    #[track_caller]
    pub fn next_json(&self) -> Value {
        parse(&self.next_line().expect("the output has ended").1)
    }

    /// The lines that need no waiting for.
    pub fn printed(&self) -> impl Iterator<Item = (Instant, Value)> {
        self.lines.try_iter().map(|(at, line)| (at, parse(&line)))
    }

    /// All that it has said on standard error so far.
    pub fn stderr(&self) -> String {
        // The program shares this file's position, which must stay where it is.
        let mut bytes = vec![0; self.stderr.metadata().unwrap().len() as usize];
        self.stderr.read_exact_at(&mut bytes, 0).unwrap();
        String::from_utf8_lossy(&bytes).into()
    }

    /// Waits for it to exit, and gives the lines that have not been taken.
    #[track_caller]
    pub fn finish(mut self) -> Ran {
        let stdout = std::iter::from_fn(|| Some(self.next_line()?.1)).collect();
        let code = eventually("the program exits", || self.child.try_wait().unwrap()).code();
        Ran { code, stdout, stderr: self.stderr() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[derive(Debug)]
pub struct Ran {
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: Vec<String>,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn succeeded(self) -> Self {
        assert_eq!(self.code, Some(0), "{}", self.stderr);
        self
    }

    pub fn json(&self) -> Vec<Value> {
        self.stdout.iter().map(|line| parse(line)).collect()
    }
}

pub fn parse(line: &str) -> Value {
    serde_json::from_str(line).unwrap_or_else(|error| panic!("`{line}` is not JSON: {error}"))
}
