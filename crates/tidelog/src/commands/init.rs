//! `tidelog init`

use anyhow::Result;
use clap::ValueEnum;
use serde_json::{Value, json};
use tidelog_protocol::wire::{AfterGaps, Loss, RestoreAs, RestoreOptions, Restored};

use crate::session::Session;
use crate::{output, units};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The nodes that --cluster names bootstrap the cluster, and all of them must be running. \
    Others join through their --seeds. Doing it again changes nothing."
)]
pub struct Args {
    #[command(flatten)]
    store: Store,
    /// Say that this cluster is the real one and no backup, so that it archives to its object store again, and
    /// deletes there. Stop any other copy of it first
    #[arg(long, conflicts_with_all = ["object_store", "restore", "allow_writes"])]
    take_over_store: bool,
    /// Have a cluster that a restore has closed serve clients again. It archives nothing, and what it saves never reaches
    /// the restored one
    #[arg(long, conflicts_with_all = ["object_store", "restore", "allow_writes", "take_over_store"])]
    reopen: bool,
    #[command(flatten)]
    session: Session,
}

#[derive(Debug, clap::Args)]
pub struct Store {
    /// Archive sealed partitions to s3://BUCKET/PREFIX, with the usual AWS_* variables on each node, or to
    /// file:///DIR
    #[arg(long, value_name = "URL", value_parser = units::store_url)]
    object_store: Option<String>,
    /// Take over the streams and history in this object store. Switch the old cluster off first
    #[arg(long, value_name = "URL", value_parser = units::store_url, conflicts_with = "object_store")]
    restore: Option<String>,
    /// What the restore is for. --restore needs this
    #[arg(long, value_name = "PURPOSE", env = "TIDELOG_RESTORE_AS")]
    restore_as: Option<Purpose>,
    /// Let a drill take records. Kafka's and Kinesis's clients go by addresses alone, so the real cluster's can then
    /// write to it if they reach it
    #[arg(long, conflicts_with = "object_store")]
    allow_writes: bool,
    /// Keep what follows a sealed partition that the store lacks. Its keys get a gap, which readers pass
    #[arg(long, requires = "restore")]
    accept_gaps: bool,
    /// Lose all that follows such a partition too, so that each key has a prefix of its records
    #[arg(long, requires = "restore", conflicts_with = "accept_gaps")]
    drop_after_gaps: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Purpose {
    /// It takes the old cluster's place, and that one's running clients come over
    Real,
    /// It is for practice, from a copy of the store. It draws no running client, and takes no records until --allow-writes
    Drill,
}

impl Store {
    /// The store to restore from and what has been chosen, if this is a restore.
    fn restore(&self) -> Result<Option<(&str, RestoreOptions)>> {
        let Some(url) = &self.restore else { return Ok(None) };
        let purpose = match self.restore_as {
            Some(Purpose::Real) if self.allow_writes => anyhow::bail!("--allow-writes is only for a drill"),
            Some(Purpose::Real) => RestoreAs::Real,
            Some(Purpose::Drill) => RestoreAs::Drill,
            None => anyhow::bail!(
                "say what the restore is for: `--restore-as real` takes the old cluster's place, and `--restore-as drill` is for \
                 practice. Nothing has been changed"
            ),
        };
        let after_gaps = match (self.accept_gaps, self.drop_after_gaps) {
            (true, _) => AfterGaps::Keep,
            (_, true) => AfterGaps::Drop,
            _ => AfterGaps::Refuse,
        };
        Ok(Some((url, RestoreOptions { purpose, after_gaps })))
    }

    /// The same, as flags for `tidelog init`. It fails if that would refuse them.
    pub fn flags(self) -> Result<Vec<String>> {
        let purpose = self.restore()?.and(self.restore_as).and_then(|it| it.to_possible_value());
        let purpose = purpose.map(|it| it.get_name().to_owned());
        let flags =
            [("--object-store", self.object_store), ("--restore", self.restore), ("--restore-as", purpose)];
        let flags = flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?])).flatten();
        let choices = [
            ("--accept-gaps", self.accept_gaps),
            ("--drop-after-gaps", self.drop_after_gaps),
            ("--allow-writes", self.allow_writes),
        ];
        Ok(flags.chain(choices.into_iter().filter(|it| it.1).map(|it| it.0.into())).collect())
    }
}

pub async fn run(Args { store, take_over_store, reopen, session }: Args) -> Result<()> {
    let (restore, admin) = (store.restore()?, session.admin()?);
    if take_over_store {
        admin.take_over_store().await?;
        let words = "The cluster is taking its object store over. `tidelog status` says so if that fails.";
        return session.answer(json!({"taking_over": true}), format_args!("{words}"));
    }
    if reopen {
        admin.reopen().await?;
        let words = "The cluster serves clients again, and archives nothing.";
        return session.answer(json!({"outcome": "done"}), format_args!("{words}"));
    }
    if store.allow_writes && restore.is_none() {
        admin.allow_writes().await?;
        return session.answer(json!({"outcome": "done"}), format_args!("The drill takes records now."));
    }
    let (bootstrap, mut restored) = match (&store.object_store, restore) {
        (Some(url), _) => (admin.init_with_store(url).await?, None),
        (_, Some((url, options))) => admin.restore(url, options).await?,
        (None, None) => (admin.init().await?, None),
    };
    // Whatever a script does next needs the metadata group, so wait for its first leader.
    let led = async {
        while admin.status().await.is_ok_and(|status| status.leader.is_none()) {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    if tokio::time::timeout(session.timeout(), led).await.is_err() {
        // Its first map is in the store, which another restore may have taken since. A repeat says so.
        if let Some((url, options)) = restore
            && let Err(error @ tidelog_client::Error::BadStore { .. }) = admin.restore(url, options).await
        {
            return Err(error.into());
        }
        anyhow::bail!(
            "the cluster is bootstrapped but has no leader: check that its nodes can reach each other"
        );
    }
    if store.allow_writes {
        session.admin()?.allow_writes().await?;
    }
    let unchecked = match &mut restored {
        Some(restored) => list_damaged_objects(&session, &mut restored.losses).await?,
        None => None,
    };
    let bootstrap_nodes: Vec<_> = bootstrap.voters.iter().map(|voter| &voter.address).collect();
    let mut answer = json!({"id": bootstrap.cluster.to_string(), "bootstrap_nodes": bootstrap_nodes});
    restored.iter().for_each(|restored| answer["restored"] = for_scripts(restored, unchecked.is_none()));
    session.answer(
        answer,
        format_args!("Cluster {} is bootstrapped by {}.", bootstrap.cluster, output::list(&bootstrap_nodes)),
    )?;
    restored
        .filter(|_| !session.json)
        .map_or(Ok(()), |restored| print_for_people(&restored, unchecked.is_none()))?;
    if let Some(why) = unchecked {
        eprintln!(
            "An older object that is damaged may not be listed yet: {why}. Keep the old folders, and repeat `tidelog init \
             --restore` until it no longer says so."
        );
    }
    // Reading old topics writes to them.
    if restore.is_some_and(|(_, it)| it.purpose == RestoreAs::Drill) && !store.allow_writes {
        eprintln!("This is a drill, which takes no records until `tidelog init --allow-writes`.");
        return Ok(());
    }
    // The cluster is restored whatever comes of this, and is not healthy if it has been left undone.
    if store.restore.is_some()
        && let Err(error) = super::upgrade::await_old_topics(&session).await
    {
        eprintln!("Topics from before version 3 may be unread: {error:#}.");
    }
    Ok(())
}

/// Adds what the restore had no time to find. Unless every object has been read, it says why not. The cluster serves already, so
/// whatever follows this command must not wait for a long history.
async fn list_damaged_objects(session: &Session, losses: &mut Vec<Loss>) -> Result<Option<String>> {
    let check = match session.admin()?.check_objects(session.timeout()).await {
        Ok(check) => check,
        Err(error) => return Ok(Some(format!("the objects could not be read back ({error})"))),
    };
    for loss in check.losses {
        let covers = |it: &Loss| {
            (&it.stream, it.range) == (&loss.stream, loss.range) && it.from <= loss.from && !it.has_majority
        };
        if !losses.iter().any(covers) {
            losses.push(loss);
        }
    }
    Ok(match (check.is_over, check.unread) {
        (false, _) => Some(format!("a node has read {} objects back, and is reading the rest", check.whole)),
        (true, 0) => None,
        (true, unread) => Some(format!("the store has not given {unread} objects or pages")),
    })
}

fn for_scripts(
    Restored { cluster, catalogued_at, salvaged_nodes, losses, is_whole_cut }: &Restored,
    has_read_all: bool,
) -> Value {
    let loss = |Loss { stream, range, from, since, .. }: &Loss| {
        let (first, last) = (range.first().to_string(), range.last().to_string());
        json!({"stream": stream, "first_hash": first, "last_hash": last, "from_offset": from, "since_ms": since})
    };
    json!({
        "cluster": cluster.to_string(),
        "catalogued_at_ms": catalogued_at,
        "is_whole_cut": is_whole_cut,
        "salvaged_nodes": salvaged_nodes,
        "has_read_all_objects": has_read_all,
        "lost": losses.iter().filter(|it| !it.has_majority).map(loss).collect::<Value>(),
        "lost_if_a_folder_is_old": losses.iter().filter(|it| it.has_majority).map(loss).collect::<Value>(),
    })
}

fn print_for_people(
    Restored { cluster, catalogued_at, salvaged_nodes, losses, is_whole_cut }: &Restored,
    has_read_all: bool,
) -> Result<()> {
    let (at, salvaged) = (output::time(*catalogued_at), format!("{salvaged_nodes} salvaged folder(s)"));
    output::line(match (catalogued_at.0, salvaged_nodes) {
        (0, _) => format!("It is restored from {salvaged} of cluster {cluster}."),
        _ if *is_whole_cut => format!(
            "It is restored from cluster {cluster}'s cut of {at}. It has every record that was saved by then, unless an earlier \
             restore lost it, and no transaction is torn."
        ),
        (_, 0) => format!(
            "It is restored from cluster {cluster}'s catalogue of {at}. That is no whole cut, so earlier records may be lost too."
        ),
        _ => format!("It is restored from cluster {cluster}'s catalogue of {at}, and from {salvaged}."),
    })?;
    output::line(
        "Groups go on from the last commits that those have, and key_seq from the records that are restored.",
    )?;
    output::line(
        "A Kafka group that has no commit in a slot waits until you reset it, or run `tidelog group admit`. `tidelog status` names \
         those that wait.",
    )?;
    output::line(
        "A stream that was made later than all of that is lost with its records, and cannot be listed here.",
    )?;
    if losses.is_empty() {
        let doubt = if has_read_all { "" } else { ", unless an older object is damaged" };
        return output::line(format!("The streams that are restored have all their saved records{doubt}."));
    }
    let mut losses: Vec<_> = losses.iter().collect();
    losses.sort_by_key(|it| (&it.stream, it.range));
    let (unlikely, certain): (Vec<_>, Vec<_>) = losses.into_iter().partition(|it| it.has_majority);
    print_losses(
        "`tidelog stream describe --lineage` shows which partitions have no records now. Any objects of theirs stay, for \
         `tidelog dump`.\nAny records that these hashes had from these offsets on may be lost, in this restore or an \
         earlier one. Some may be kept, so this does not say what to replay:",
        &certain,
    )?;
    print_losses(
        "These hashes have lost nothing, unless a salvaged folder was an old snapshot or copy. Then they may have, \
         from these offsets on:",
        &unlikely,
    )
}

fn print_losses(heading: &str, losses: &[&Loss]) -> Result<()> {
    if losses.is_empty() {
        return Ok(());
    }
    output::line(heading)?;
    let row = |it: &Loss| format!("{}\t{}\t{}\t{}", it.stream, it.range, it.from, output::time(it.since));
    output::table("\nSTREAM\tHASHES\tFROM OFFSET\tSAVED SINCE", losses.iter().copied().map(row))
}
