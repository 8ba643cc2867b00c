//! `tidelog top`

use anyhow::Result;

use crate::output;
use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The stream's name
    stream: String,
    /// How many keys to show, and how many clients
    #[arg(short = 'n', long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=100))]
    count: u8,
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { stream, count, session }: Args) -> Result<()> {
    let ((busiest, left_out), count) = (session.client()?.busiest(&stream).await?, count.into());
    if session.json {
        return output::line(tidelog_dashboard::busiest_as_json(&busiest, &left_out, count));
    }
    output::line(format_args!("{stream} is being sent {:.0} records a second.", busiest.records_per_s))?;
    if !left_out.is_empty() {
        output::line(format_args!("That leaves out {}, which did not answer.", output::list(&left_out)))?;
    }
    let row = |name: &[u8], rate: f64| {
        let name = String::from_utf8_lossy(name);
        format!("{}\t{rate:.0}\t{:.0}%", name.escape_debug(), 100.0 * rate / busiest.records_per_s.max(rate))
    };
    for (title, rates) in [("KEY", &busiest.keys), ("CLIENT", &busiest.clients)] {
        if !rates.is_empty() {
            output::table(
                &format!("\n{title}\tRECORDS/S\tSHARE"),
                rates.iter().take(count).map(|(name, rate)| row(name, *rate)),
            )?;
        }
    }
    if !busiest.strays.is_empty() {
        let strays = busiest.strays.iter().take(count);
        let rows =
            strays.map(|(key, count)| format!("{}\t{count}", String::from_utf8_lossy(key).escape_debug()));
        output::table("\nKEY\tSTRAYS", rows)?;
    }
    Ok(())
}
