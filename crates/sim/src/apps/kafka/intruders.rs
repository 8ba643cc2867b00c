//! Clients that try what their credentials do not allow, at any node.

use rand::Rng;
use tidelog_client::ambient;

use super::batches::{self, Batch, Keys};
use super::consumer::fetch_request;
use super::link::Link;
use super::route::seed;
use crate::apps::{App, Mishap, READINGS, timestamp};
use crate::check::apps::records::Owed;
use crate::{Checked, require};

/// Each makes one try at least.
pub(crate) async fn write_without_the_right(app: &App) -> Checked {
    let sender = app.observed().records.new_sender(Owed::Absence);
    loop {
        if let Some(mut link) = Link::open(app, seed(app)).await? {
            let slot = ambient::generator().random_range(0..app.observed().slots[READINGS]);
            let records = vec![(app.observed().records.new_record(sender, (READINGS, slot)), timestamp())];
            let batch = Batch { slot, records, identity: None, sequence: 0 };
            let response =
                link.call(&batches::request(READINGS, [&batch], Keys::None, None), Mishap::ANY).await;
            let is_saved = response.iter().flat_map(batches::outcomes).any(|(_, it)| it.is_ok());
            require!(
                Saved,
                !is_saved,
                "{} has no right to write, and is told that {batch:?} is saved",
                app.host
            );
        }
        if app.is_finishing() {
            return Ok(());
        }
        app.pause().await;
    }
}

pub(crate) async fn read_without_the_right(app: &App) -> Checked {
    let request = fetch_request(READINGS, (0..app.observed().slots[READINGS]).map(|slot| (slot, 0)), 1 << 20);
    loop {
        if let Some(mut link) = Link::open(app, seed(app)).await?
            && let Some(response) = link.call(&request, Mishap::ANY).await
        {
            let mut given =
                response.responses.iter().flat_map(|it| &it.partitions).flat_map(|it| &it.records);
            require!(
                Saved,
                given.all(|it| it.is_empty()),
                "{} has no right to read, and is given records",
                app.host
            );
        }
        if app.is_finishing() {
            return Ok(());
        }
        app.pause().await;
    }
}
