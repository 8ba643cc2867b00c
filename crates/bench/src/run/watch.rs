//! What the coordinator keeps an eye on while the load runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidelog_protocol::wire::Description;
use tokio::task::block_in_place;

use crate::clock::{Micros, SECOND};
use crate::link::{Order, Role};
use crate::stage::Stage;
use crate::workload::{Mode, Origin};

const POLL: Duration = Duration::from_millis(250);
/// Counting files is slow, so it is done only as often as it takes to tell a trend.
const FOOTPRINT_EVERY: Micros = 5 * SECOND;

/// Follows the lineage, and tells the readers of each seal.
pub async fn lineage(stage: Arc<Stage>) -> Result<()> {
    loop {
        let asked = stage.clock.now();
        if let Ok(mut description) = describe(&stage).await {
            stage.learn(&description);
            let (seals, known_until) = stage.tally().reshards.announce(asked);
            stage.workers.tell(Role::Readers, Order::Seals(seals, known_until)).await?;
            description.partitions.retain(|status| status.partition.ending.is_none());
            stage.open.send_replace(Some(description));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// The open partitions, and the sealed ones too if any came and went since the last look.
async fn describe(stage: &Stage) -> Result<Description> {
    let open = stage.observer.describe(&stage.stream, false).await?;
    let knows_parents = {
        let reshards = &stage.tally().reshards;
        let news =
            open.partitions.iter().map(|status| &status.partition).filter(|new| !reshards.knows(new.id));
        news.flat_map(|new| &new.parents).all(|parent| reshards.knows(*parent))
    };
    Ok(if knows_parents { open } else { stage.observer.describe(&stage.stream, true).await? })
}

/// Reads the nodes' accounts each second and at each edge of a phase, and notices nodes that have crashed.
pub async fn accounts(stage: Arc<Stage>) -> Result<()> {
    let timetable = stage.timetable();
    let mut due: Micros = timetable.start();
    loop {
        stage.clock.sleep_until(due).await;
        let (statement, crashes) =
            block_in_place(|| (stage.nodes.accounts.statement(), stage.nodes.crashes()));
        stage.statements.lock().expect("nothing panics under it").insert(due, statement);
        crashes.into_iter().for_each(|crash| stage.fail(crash));
        let next_edge = timetable.edges().iter().copied().find(|edge| *edge > due);
        due = (stage.clock.now() + 1).next_multiple_of(SECOND).min(next_edge.unwrap_or(Micros::MAX));
    }
}

/// Notes what the nodes hold, at least once in each third of the phases.
pub async fn footprints(stage: Arc<Stage>) -> Result<()> {
    let (start, end) = (stage.timetable().start(), stage.timetable().end());
    let count = 3 * (end - start).div_ceil(3 * FOOTPRINT_EVERY);
    for n in 0..count {
        stage.clock.sleep_until(start + (end - start) * n / count).await;
        let footprint = block_in_place(|| stage.nodes.footprint());
        stage.footprints.lock().expect("nothing panics under it").push(footprint);
    }
    Ok(())
}

/// Waits until these readers have taken their places. If that is at the stream's end, all that is sent
/// from then on is owed to them.
pub async fn placing(stage: Arc<Stage>, readers: usize) -> Result<()> {
    let spec = &stage.workload.readers[readers];
    // A group's start is fixed before its first member gets keys, but the load should wait for them all.
    let needed = if spec.mode == Mode::Group && !spec.start_early() { 1 } else { spec.members };
    while stage.tally().readers[readers].placed < needed {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    if spec.from == Origin::End {
        stage.workers.ask(Role::Producers, Order::Mark(readers)).await?;
    }
    Ok(())
}
