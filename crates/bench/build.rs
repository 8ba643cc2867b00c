//! Records the commit that a release build was made from, for reports to name.

use std::process::Command;

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Nobody measures a debug build, so it is not worth building again after every commit.
    let release = std::env::var("PROFILE").is_ok_and(|profile| profile == "release");
    let commit = release.then(|| git(&["rev-parse", "HEAD"])).flatten();
    if let (Some(_), Some(moves)) = (&commit, git(&["rev-parse", "--git-path", "logs/HEAD"])) {
        println!("cargo::rerun-if-changed={moves}");
    }
    println!("cargo::rustc-env=TIDELOG_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
