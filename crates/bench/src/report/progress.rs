//! A line each second. The partitions are drawn across it, so that the lineage grows down the screen.

use std::sync::Arc;

use anyhow::Result;
use tidelog_protocol::wire::Description;

use super::{brief, thousands};
use crate::clock::SECOND;
use crate::measure::TICK;
use crate::stage::Stage;

const COLUMNS: usize = 48;
/// By how many partitions begin within a column.
const MARKS: [char; 5] = [' ', '│', '║', '▒', '▓'];

pub async fn show_progress(stage: Arc<Stage>) -> Result<()> {
    let timetable = stage.timetable();
    let header = format!("{:>5} {:<12} {:>9} {:>7} {:>5}", "s", "phase", "saved/s", "p99 ms", "parts");
    stage.say(format_args!("\n{header} the hash space, and where partitions begin"));
    for second in (timetable.start()..timetable.end()).step_by(SECOND as usize) {
        stage.clock.sleep_until(second + SECOND + TICK / 2).await;
        let (counts, open) = (stage.tally().second(second), stage.open.borrow());
        stage.say(format_args!(
            "{:>5.0} {:<12.12} {:>9} {:>7} {:>5} {}│",
            timetable.elapsed_s(second + SECOND),
            timetable.phase_at(second).map_or("", |phase| &stage.workload.phases[phase].name),
            thousands(counts.saved as f64),
            brief(counts.delivery.p99.or(counts.ack.p99)),
            open.as_ref().map_or(0, |stream| stream.partitions.len()),
            open.as_ref().map(draw).unwrap_or_default(),
        ));
    }
    stage.say(format_args!("checking every record"));
    Ok(())
}

fn draw(stream: &Description) -> String {
    let mut beginnings = [0; COLUMNS];
    for status in &stream.partitions {
        let column = status.partition.range.first().0 as f64 / u64::MAX as f64 * COLUMNS as f64;
        beginnings[(column.round() as usize).min(COLUMNS - 1)] += 1;
    }
    beginnings.iter().map(|count: &usize| MARKS[(*count).min(MARKS.len() - 1)]).collect()
}
