//! The recipes of docs/rust-client.md and docs/consumer-groups.md, called as impatiently as they allow.
//! It speaks the lines that `drivers/README.md` describes.

mod lines;
mod reading;
mod writing;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use serde_json::json;
use tidelog_client::{Client, ClientOptions, Credentials, Error};

#[derive(Clone, Copy, ValueEnum)]
enum Recipe {
    Produce,
    Load,
    Consume,
    Count,
}

#[derive(Parser)]
struct Args {
    recipe: Recipe,
    stream: String,
    #[arg(long, env = "TIDELOG_CLUSTER")]
    cluster: String,
    #[arg(long, env = "TIDELOG_CREDENTIALS")]
    credentials: Option<PathBuf>,
    #[arg(long)]
    json: bool,
    #[arg(long)]
    deadline: Option<f64>,
    #[arg(long)]
    pool: bool,
    #[arg(long)]
    from: Option<String>,
    #[arg(long)]
    checkpoint: Option<String>,
    #[arg(long)]
    range: Option<String>,
    #[arg(long)]
    until_end: bool,
    #[arg(long)]
    eager: bool,
    #[arg(long)]
    group: Option<String>,
    #[arg(long)]
    manual: bool,
    #[arg(long)]
    never_commit: bool,
}

static CALLS: AtomicU64 = AtomicU64::new(0);
static CUT_SHORT: AtomicU64 = AtomicU64::new(0);

/// Cancels the call if it takes more than a few milliseconds. Some are polled only once.
async fn impatiently<T>(call: impl Future<Output = T>) -> Option<T> {
    let result = match CALLS.fetch_add(1, Ordering::Relaxed) % 8 {
        0 => futures_util::FutureExt::now_or_never(call),
        turn => tokio::time::timeout(Duration::from_millis(3 * turn), call).await.ok(),
    };
    CUT_SHORT.fetch_add(u64::from(result.is_none()), Ordering::Relaxed);
    result
}

/// Opening anything may time out in an outage.
async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match call().await {
            Err(Error::TimedOut { .. }) => {}
            result => return result,
        }
    }
}

fn client(args: &Args) -> Result<Client, Error> {
    let credentials =
        args.credentials.as_deref().map(|path| Credentials::load(path).expect("a credentials file"));
    let mut options = ClientOptions { credentials, ..Default::default() };
    // Small buffers fill, so that calls wait and are cancelled. A deadline would not run meanwhile.
    match args.recipe {
        Recipe::Load => options.pool.buffer_bytes = 8 << 10,
        _ if args.deadline.is_none() => options.pool.buffer_bytes = 128 << 10,
        _ if args.pool => options.pool.linger = Duration::from_millis(50),
        _ => {}
    }
    Client::with_options(&args.cluster, options)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let client = client(&args)?;
    lines::say(json!({"note": "ready"}));
    match args.recipe {
        Recipe::Produce if args.pool => writing::produce_by_pool(&client, &args).await?,
        Recipe::Produce => writing::produce(&client, &args).await?,
        Recipe::Load => writing::load(&client, &args).await?,
        Recipe::Consume if args.group.is_none() => reading::read(&client, &args).await?,
        Recipe::Consume => reading::share(&client, &args).await?,
        Recipe::Count => reading::count(&client, &args).await?,
    }
    lines::say(json!({"note": "done", "cut_short": CUT_SHORT.load(Ordering::Relaxed)}));
    // At once, so that nothing that is still on its way can hide behind a slow exit.
    std::process::exit(0)
}
