//! How Kafka's client libraries differ: each row is a fact, and the libraries of which it is true.
//!
//! Code elsewhere asks for a fact, and never for a name. [`software`](super::software) tells which library a client is,
//! and has the two facts that hold only for some versions or connections of one.

use tidelog_protocol::wire::{Habit, Habits};

/// For the help of `--partitioner`.
pub const USERS_OF_MURMUR2: &str = "As Java's client, franz-go and KafkaJS do";
/// Likewise.
pub const USERS_OF_CRC32: &str = "As librdkafka does by default";
/// Likewise.
pub const USERS_OF_FNV1A: &str = "As Sarama does";

/// A client library.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Software {
    /// With all those that wrap it.
    Librdkafka,
    /// One that names a version from 2.0 on. Every fact of `Librdkafka` is true of it too.
    Librdkafka2,
    Java,
    /// franz-go.
    Franz,
    Sarama,
    /// It never names itself, and is known only by its idempotent batches.
    KafkaJs,
    #[default]
    Other,
}

impl Software {
    /// The same, whatever its version.
    pub fn library(self) -> Self {
        if self == Self::Librdkafka2 { Self::Librdkafka } else { self }
    }
}

macro_rules! table {
    (
        for leaders { $($habit:ident: $of:pat,)* }
        for the gateway { $($(#[$doc:meta])* $quirk:ident: $true_of:pat,)* }
    ) => {
        /// A fact on which only the gateway acts.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Quirk {
            $($(#[$doc])* $quirk,)*
        }

        impl Software {
            /// What a slot's leader is told of this library's producers.
            pub fn habits(self) -> Habits {
                use Software::*;
                let is_true = |habit: &Habit| match habit {
                    $(Habit::$habit => matches!(self.library(), $of),)*
                };
                Habit::ALL.into_iter().filter(is_true).fold(Habits::NONE, Habits::with)
            }

            pub fn has(self, quirk: Quirk) -> bool {
                use Software::*;
                match quirk {
                    $(Quirk::$quirk => [self, self.library()].iter().any(|it| matches!(it, $true_of)),)*
                }
            }
        }
    };
}

table! {
    for leaders {
        NeverReusesNumbers: Java,
        RenumbersRetries: KafkaJs,
        MayBeginOutOfOrder: Other,
        RestampsRetries: Sarama,
        CutsBatchesAnew: Librdkafka | Sarama | KafkaJs | Other,
        CannotPassAGap: Librdkafka | KafkaJs,
        OvertakesItself: Java | Other,
    }
    for the gateway {
        // Idempotent producers

        /// With `socket.max.fails=0` it gives a request up when the records time out, and stays connected.
        MayIgnoreAnswers: Librdkafka,
        /// It takes one batch's ack for [that of the earlier ones](super::implied).
        InfersAcks: Librdkafka,
        /// It never sends a batch while it has an earlier one to send again.
        RetriesInOrder: Librdkafka,
        /// `OUT_OF_ORDER_SEQUENCE_NUMBER` for a batch that its slot is past would be fatal to it.
        DiesIfCalledBehind: Librdkafka,
        /// It is to hear `OUT_OF_ORDER_SEQUENCE_NUMBER` as soon as a batch is early. Java only retries that, unless the batch is its
        /// oldest. Sarama's later records would fill the hole, and its retry would be stored behind them.
        NeedsOutOfOrderAtOnce: Java | Sarama,
        /// After a final refusal it sends nothing until every node has answered it.
        DrainsAfterARefusal: Librdkafka,
        /// It may abort a transaction with batches unanswered, and keep its epoch. Sarama does if it is set for a Kafka before 2.5.
        AbortsUnansweredBatches: Librdkafka | Sarama | KafkaJs | Other,
        /// If its abort is answered with `UNKNOWN_PRODUCER_ID`, it asks for a new epoch, and then reports that the abort has succeeded.
        TakesAnEpochToAbort: Librdkafka2,

        // Producers without an id

        /// Its retry has the same records, down to their times.
        RetriesUnchanged: Librdkafka | Java | Franz,
        /// It sends a request for each slot, so no request may wait for a commit before the next is read.
        SendsARequestForEachSlot: Librdkafka,
        /// It sends its whole backlog whatever `throttle_time_ms` says, and retries a refusal at once and in order.
        IgnoresThrottles: Librdkafka,
        /// Every version of it that names itself sends nothing for that long.
        PausesWhenThrottled: Java | Franz,
        /// Given a base offset of -1, it numbers the batch's other records on from there.
        CountsOnFromNoOffset: Librdkafka,
        /// Told that a batch is too large, it splits it and sends the parts behind later batches.
        SplitsLargeBatches: Java,
        /// When a batch fails, it sends the slot's later ones again too, whatever their answers.
        ResendsAllBehindAFailure: Franz,
        /// It puts the batches that it was hung up on back last first.
        ReordersAtAHangUp: Java,
        /// It sends again what it has in flight at a broker that is no longer listed.
        HangsUpOnUnlistedBrokers: Librdkafka,
        /// It puts the batches that it was hung up on back in order, and a dial that fails costs them no retry.
        WaitsOutAHangUp: Librdkafka,
        /// It asks for Metadata whenever one of its connections closes, even an idle one.
        AsksWhoLeadsAtAHangUp: Librdkafka,
        /// It has given no name that is known here, so it may be an old Java.
        IsUnknown: Other,

        // Finding brokers

        /// Its pause before it dials a broker doubles, until that broker is [left out](crate::brokers::redials) of an answer.
        KeepsADialPauseForEachBroker: Librdkafka,
        /// If it only asks for offsets, it keeps asking a leader that has gone.
        KeepsLeadersThatHaveGone: Librdkafka,
        /// Its transactions hang, or fail for good, if the broker that it has for a coordinator is no longer listed.
        NeedsItsCoordinatorListed: Librdkafka | Franz,
        /// It cannot be woken from that, as librdkafka can.
        DiesWithoutItsCoordinator: Franz,
        /// It dials the address that its transactions' coordinator had when that was named, until another is named, or none.
        KeepsItsCoordinatorsAddress: Librdkafka,
        /// It looks for another only [when a connection opens or closes](crate::transactions::waking).
        WaitsForADroppedCoordinator: Librdkafka,
        /// After `NOT_LEADER_OR_FOLLOWER` it moves only that slot, and it has only three retries.
        MovesOnlyTheRefusedSlot: Sarama,
        /// It sends a refused slot nothing until it has asked who leads, which it does every five seconds at most.
        AsksWhoLeadsSeldom: Franz,
        /// Another broker can have it give up its requests to a frozen one. It names itself on every connection, so all nodes
        /// agree on which leaders to give it for that.
        LeavesAFrozenBrokerIfPrompted: Librdkafka,

        // Consumers

        /// Every build of it reads zstd. Java needs a native library for that, librdkafka a build option, and KafkaJS and
        /// kafka-python another package.
        AlwaysReadsZstd: Franz | Sarama,
        /// It can be built without gzip, which all the others read, but it has LZ4 in its own source.
        MayLackGzip: Librdkafka,
        /// It takes a batch without records for one that was cut short, and after ten reports an error. Nor does it commit past
        /// one. So it is given a marker instead.
        MistakesGapsForLargeRecords: Librdkafka,
        /// It takes a commit below the earliest offset for out of range, without a fetch.
        ResetsBelowTheEarliest: Sarama,
        /// The leader epoch that it commits is that of its offset. Sarama sends back whichever it was first told.
        FollowsLeaderEpochs: Librdkafka | Java | Franz,
        /// If Metadata gives it a new leader epoch, it takes that and checks no offset, unless it is fenced.
        TakesNewEpochsUnchecked: Franz,
        /// In a topic that is made again, it refuses its own commits, since the topic's id is new.
        CommitsOnlyToTheTopicItKnew: Franz,
        /// If a slot's former leader answers its `ListOffsets`, it [asks again and moves there](crate::brokers::renaming), though it is reading.
        SeeksAgainAfterAFormerLeadersAnswer: Librdkafka,
        /// It retries a commit behind its later ones.
        RetriesCommitsOutOfOrder: Librdkafka,
        /// If its `OffsetFetch` finds no coordinator, it never asks again, and keeps those slots without reading them.
        GivesUpOnItsOffsets: Librdkafka,
        /// It retries a commit to an unknown topic for a minute, and reads nothing meanwhile.
        RetriesCommitsToUnknownTopics: Java,
        /// Kafka Connect's workers are built on it.
        MayBeAConnectWorker: Java,

        // Administrators

        /// Told `NOT_CONTROLLER`, it asks again to delete its topics. librdkafka and aiokafka give that error to their caller.
        RetriesDeletingTopics: Java | Franz | Sarama,
        /// It may send each change of configs to any broker, and retry no error. kafka-python and aiokafka do so too.
        SendsConfigsAnywhere: Franz | Sarama | Other,
    }
}
