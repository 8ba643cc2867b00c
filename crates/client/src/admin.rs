//! Bootstrapping, inspecting and changing a cluster.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, AdminResponse, CallId, ClusterStatus, Consent, Description, End, HistoryPage,
    Identity, Kin, Nonce, OldCommits, Outline, PartitionStatus, Refusal, Request, Reshard, ReshardOutcome,
    Response, Risk, Routes,
};
use tidelog_protocol::{
    Address, Credential, CredentialId, Grant, HashFunction, Hidden, KinesisChange, Located, PartitionId,
    Stream, StreamId, StreamSettings, Version,
};
use tidelog_security::{Proof, Secret};

use crate::client::fresh_random;
use crate::machine::{Endpoints, Resolver};
use crate::{Client, Driver, Error};

/// Asks things of the cluster. Each call is retried, through any node, until the client's
/// [`call_timeout`](crate::ClientOptions::call_timeout). A change is made once however often it is retried.
///
/// ```no_run
/// # async fn example() -> Result<(), tidelog_client::Error> {
/// use tidelog_client::Client;
/// use tidelog_client::protocol::wire::Reshard;
///
/// let admin = Client::new("127.0.0.1:7450,127.0.0.1:7452,127.0.0.1:7454")?.admin();
/// admin.init().await?;
/// admin.create_stream("readings", 16, Default::default(), Default::default()).await?;
/// let first = admin.describe("readings", false).await?.partitions[0].partition.id;
/// admin.reshard("readings", Reshard::Split(first, None)).await?;
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct Admin {
    pub(crate) client: Client,
    driver: Driver<Endpoints>,
    pub(crate) nonce: Option<Nonce>,
}

/// A credential that is to be [issued](Admin::issue).
#[derive(Clone, Debug, Default)]
pub struct NewCredential {
    /// What people call it. It may use the consumer groups of earlier credentials of this name.
    pub name: String,
    /// What it allows.
    pub grants: Vec<Grant>,
    /// How fast it may write and read.
    pub quota: tidelog_protocol::Quota,
    /// Patterns of the consumer groups that are reserved for it.
    pub groups: Vec<String>,
    /// The credential whose groups and Kafka producers it takes over. That one stays valid until it is revoked.
    pub replaces: Option<CredentialId>,
}

impl Client {
    /// An administrator with a connection of its own.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn admin(&self) -> Admin {
        Admin { client: self.clone(), driver: Driver::spawn(self, self.endpoints()), nonce: None }
    }
}

impl Admin {
    /// An administrator that talks to this one node, even if it fails.
    pub fn only(&self, address: &Address) -> Self {
        Self {
            client: self.client.clone(),
            driver: Driver::spawn(&self.client, Endpoints::pinned(address.clone(), fresh_random())),
            nonce: self.nonce,
        }
    }

    /// An administrator for one change, of which others may be making attempts under the same nonce. It is made once, and all get
    /// its answer, even if that is a refusal. [`amend_stream`](Self::amend_stream) may use the next few nonces too.
    #[must_use]
    pub fn once(&self, nonce: Nonce) -> Self {
        Self { nonce: Some(nonce), ..self.clone() }
    }

    /// Who the node that answers is.
    pub async fn identify(&self) -> Result<Identity, Error> {
        let Response::Identify(identity) = self.call(Request::Identify).await? else {
            return Err(Error::Protocol);
        };
        Ok(identity)
    }

    /// What each node that is up has sent across zones, and saved, since it started.
    pub async fn byte_counts(&self) -> Result<Vec<(Address, tidelog_protocol::wire::ByteCounts)>, Error> {
        let Response::ByteCounts(counts) = self.call(Request::ByteCounts).await? else {
            return Err(Error::Protocol);
        };
        Ok(counts)
    }

    /// For the Kafka gateway: the zone that the cluster takes [a Kafka client](Request::KafkaZone) to be in.
    pub async fn zone_of_kafka_client(&self, client: u64) -> Result<Option<String>, Error> {
        let Response::KafkaZone(zone) = self.call(Request::KafkaZone(client)).await? else {
            return Err(Error::Protocol);
        };
        Ok(zone)
    }

    /// Whether the cluster was restored as a drill, or descends from one, so that the original's clients do not come to it.
    pub async fn may_be_a_drill(&self) -> Result<bool, Error> {
        self.identify().await?;
        Ok(self.driver.peek(Endpoints::may_be_a_drill))
    }

    pub(crate) fn mark(&self) -> Option<tidelog_protocol::RestoreMark> {
        self.driver.peek(Endpoints::mark)
    }

    /// How the cluster is. It goes to one that a restore has closed only if no other node lets it in.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        let of_a_closed_cluster = async {
            loop {
                self.driver.wait(|it, _| it.closed_node().map(drop)).await;
                tokio::time::sleep(tidelog_protocol::timing::CONNECT_TIMEOUT).await;
                if let Some(node) = self.driver.peek(|it| it.closed_node().cloned()) {
                    return self.only(&node).ask(AdminRequest::Status).await;
                }
            }
        };
        let answer = tokio::select! {
            biased;
            answer = self.ask(AdminRequest::Status) => answer,
            answer = of_a_closed_cluster => answer,
        };
        let AdminResponse::Status(status) = answer? else {
            return Err(Error::Protocol);
        };
        Ok(status)
    }

    /// What one copy of a stream's records takes before compression, by the hashes of its partitions, which may overlap.
    pub async fn sizes(&self, stream: &str) -> Result<Vec<(tidelog_protocol::HashRange, u64)>, Error> {
        let AdminResponse::Sizes(sizes) = self.ask(AdminRequest::Sizes(stream.into())).await? else {
            return Err(Error::Protocol);
        };
        Ok(sizes)
    }

    /// Those of the [streams](Self::streams) that the caller may write or read. It needs no right on all of them.
    pub async fn usable_streams(&self) -> Result<Vec<Stream>, Error> {
        let request = AdminRequest::ListUsableStreams(tidelog_protocol::wire::kafka_group::Rights::All);
        let AdminResponse::Streams(usable) = self.ask(request).await? else { return Err(Error::Protocol) };
        Ok(without_trail(usable))
    }

    /// Every stream, by name. While the metadata group is out of reach, it is a node's own list, which may be old.
    pub async fn streams(&self) -> Result<Vec<Stream>, Error> {
        self.streams_and_trail().await.map(without_trail)
    }

    pub(crate) async fn streams_and_trail(&self) -> Result<Vec<Stream>, Error> {
        let AdminResponse::Streams(all) = self.ask(AdminRequest::ListStreams).await? else {
            return Err(Error::Protocol);
        };
        Ok(all)
    }

    /// The topics from before version 3 whose [old keys](crate::Client::claim_old_keys) a node has yet to claim.
    pub async fn unread_topics(&self) -> Result<Vec<Stream>, Error> {
        let AdminResponse::Streams(unread) = self.ask(AdminRequest::ListUnreadTopics).await? else {
            return Err(Error::Protocol);
        };
        Ok(unread)
    }

    /// The stream with this name, from a node's own map. It spares the metadata group, and may be a moment behind.
    pub async fn stream(&self, name: &str) -> Result<Stream, Error> {
        Ok(self.routes(name).await?.0)
    }

    /// The same, with its open partitions.
    pub async fn routes(&self, name: &str) -> Result<(Stream, Routes), Error> {
        let Response::Resolve(stream, routes) = self.call(Request::Resolve(name.into())).await? else {
            return Err(Error::Protocol);
        };
        Ok((stream, routes))
    }

    /// A stream, from the metadata group.
    pub async fn stream_afresh(&self, name: &str) -> Result<Stream, Error> {
        Ok(self.routes_afresh(name).await?.0)
    }

    /// A stream and its open partitions, from the metadata group.
    pub async fn routes_afresh(&self, name: &str) -> Result<(Stream, Routes), Error> {
        let Response::Resolve(stream, routes) = self.call(Request::ResolveAfresh(name.into())).await? else {
            return Err(Error::Protocol);
        };
        Ok((stream, routes))
    }

    /// The same, on the word of either the metadata group or one of the stream's open partitions. So it is never a
    /// deleted stream whose name is in use again.
    pub async fn current_stream(&self, name: &str) -> Result<Stream, Error> {
        self.resolve_through(self.client.endpoints(), name).await
    }

    pub(crate) async fn resolve_through(&self, endpoints: Endpoints, name: &str) -> Result<Stream, Error> {
        let driver = Driver::spawn(&self.client, Resolver::new(endpoints, name));
        let waited = self.client.options().call_timeout;
        let timed_out = |_| Error::TimedOut { waited, trouble: driver.peek(|it| it.trouble().into()) };
        tokio::time::timeout(waited, driver.wait(|it, _| it.found.clone())).await.map_err(timed_out)?
    }

    /// A stream and its open partitions, and with `lineage` its sealed ones too. While the metadata group is out of
    /// reach, it is a node's own view, which names no leaders and may be old.
    pub async fn describe(&self, stream: &str, lineage: bool) -> Result<Description, Error> {
        self.describe_some(stream, lineage, (PartitionId(0), usize::MAX), |_| true).await
    }

    /// The same, with only the first `limit` of the partitions above `after` that are wanted. A stream that is in an
    /// object store may have millions.
    pub async fn describe_some(
        &self,
        stream: &str,
        lineage: bool,
        window: (PartitionId, usize),
        is_wanted: impl Fn(&PartitionStatus) -> bool,
    ) -> Result<Description, Error> {
        match self.describe_despite_bad_page(stream, lineage, window, is_wanted).await? {
            (description, None) => Ok(description),
            (_, Some((_, refusal))) => Err(refusal.into()),
        }
    }

    /// The same, unless it comes to a page of the map that is missing or damaged. It then also gives the refusal, and the
    /// id up to which no partition is lacking. Above that there are all those that are not in pages, whatever the limit.
    pub async fn describe_despite_bad_page(
        &self,
        stream: &str,
        lineage: bool,
        (mut after, limit): (PartitionId, usize),
        is_wanted: impl Fn(&PartitionStatus) -> bool,
    ) -> Result<(Description, Option<(PartitionId, Refusal)>), Error> {
        let response = self.ask(AdminRequest::Describe { stream: stream.into(), lineage }).await?;
        let AdminResponse::Description(mut description) = response else { return Err(Error::Protocol) };
        description.partitions.retain(|status| is_wanted(status) && status.partition.id > after);
        let (newest, mut oldest, mut cut) = (description.left_out.take(), Vec::new(), None);
        while let Some(newest) = newest.filter(|_| oldest.len() < limit) {
            let request = Request::LeftOut { stream: stream.into(), newest, after };
            let more = match self.call(request).await {
                Ok(Response::LeftOut(more)) => more,
                Err(Error::Refused(refusal)) if refusal.is_of_a_bad_page() => {
                    cut = Some((after, refusal));
                    break;
                }
                other => return Err(other.err().unwrap_or(Error::Protocol)),
            };
            let Some(last) = more.last() else { break };
            after = last.partition.id;
            oldest.extend(more.into_iter().filter(&is_wanted));
        }
        oldest.append(&mut description.partitions);
        oldest.sort_by_key(|status| status.partition.id);
        oldest.truncate(if cut.is_none() { limit } else { usize::MAX });
        Ok((Description { partitions: oldest, ..description }, cut))
    }

    /// One partition and its holders. Unlike [`describe`](Self::describe), it spares the metadata group, and
    /// may be a moment behind.
    pub async fn partition(&self, stream: &str, id: PartitionId) -> Result<Located, Error> {
        let Response::Partition(located) = self.call(Request::Partition(stream.into(), id)).await? else {
            return Err(Error::Protocol);
        };
        Ok(located)
    }

    /// How far a stream's lineage is settled, if the node knows the stream.
    pub async fn outline(&self, stream: &str) -> Result<Option<Outline>, Error> {
        let Response::Outline(outline) = self.call(Request::Outline(stream.into())).await? else {
            return Err(Error::Protocol);
        };
        Ok(outline)
    }

    /// The stream that has this name, and what an id is to it, on the same terms.
    pub async fn kin(&self, stream: &str, id: PartitionId) -> Result<Option<(StreamId, Kin)>, Error> {
        let Response::Kin(kin) = self.call(Request::Kin(stream.into(), id)).await? else {
            return Err(Error::Protocol);
        };
        Ok(kin)
    }

    /// Some of the partitions that were sealed after `after`. It too spares the metadata group.
    pub async fn history(&self, stream: &str, after: Option<PartitionId>) -> Result<HistoryPage, Error> {
        let Response::History(page) = self.call(Request::History { stream: stream.into(), after }).await?
        else {
            return Err(Error::Protocol);
        };
        Ok(page)
    }

    /// Where a partition ends, counting every record acknowledged before this call.
    pub async fn end_of(&self, id: PartitionId) -> Result<End, Error> {
        let Response::End(end) = self.call(Request::End(id)).await? else { return Err(Error::Protocol) };
        Ok(end)
    }

    /// The last `key_seq` saved for `key`, counting every record acknowledged before this call. A van that
    /// has lost its place can go on from here.
    pub async fn last_key_seq(&self, stream: &str, key: impl AsRef<[u8]>) -> Result<Option<u64>, Error> {
        let request = Request::LastKeySeq { stream: stream.into(), key: key.as_ref().to_vec().into() };
        let Response::LastKeySeq(last) = self.call(request).await? else { return Err(Error::Protocol) };
        Ok(last)
    }

    /// Whether compaction has ever rewritten any of a topic, even if it is off now. It is from the metadata group.
    pub async fn has_been_compacted(&self, topic: &Stream) -> Result<bool, Error> {
        let Response::HasBeenCompacted(has) = self.call(Request::HasBeenCompacted(topic.id)).await? else {
            return Err(Error::Protocol);
        };
        Ok(has)
    }

    /// Makes a stream of so many equal partitions.
    pub async fn create_stream(
        &self,
        name: &str,
        partitions: u32,
        hash: HashFunction,
        settings: StreamSettings,
    ) -> Result<(), Error> {
        self.change(AdminChange::CreateStream { name: name.into(), partitions, hash, settings })
            .await
            .map(drop)
    }

    /// Raises the cluster version. Every node must be up and speak it. **No node can then go back to a build that does not.**
    pub async fn upgrade(&self, version: Version) -> Result<(), Error> {
        self.change(AdminChange::Upgrade(version)).await.map(drop)
    }

    /// Whether the cluster is at `version` or later, by the word of the metadata group unless it began there.
    pub async fn has_reached(&self, version: Version) -> Result<bool, Error> {
        if self.identify().await?.bootstrap.is_some_and(|it| it.version >= version) {
            return Ok(true);
        }
        let (began, waited) = (tokio::time::Instant::now(), self.client.options().call_timeout);
        while began.elapsed() < waited {
            // A node looks for the metadata group for a while before it answers alone, which paces this loop.
            let status = self.status().await?;
            if status.version >= version || status.leader.is_some() {
                return Ok(status.version >= version);
            }
        }
        Err(Error::TimedOut { waited, trouble: "the metadata group has no leader".into() })
    }

    /// Replaces all of a stream's settings. To change some, use [`amend_stream`](Self::amend_stream).
    pub async fn configure_stream(&self, stream: &str, settings: StreamSettings) -> Result<(), Error> {
        self.amend_stream(stream, |_| Ok(settings.clone())).await
    }

    /// Deletes the stream that has this name now, and all its records.
    pub async fn delete_stream(&self, name: &str) -> Result<(), Error> {
        let id = match self.id_for_a_change(name).await {
            // It asks for a stream that cannot be, so that the refusal and the audit trail name the deletion, and not the look.
            Err(Error::Refused(Refusal::Denied(_))) => StreamId(u64::MAX),
            id => id?,
        };
        self.delete_this_stream(name, id).await
    }

    /// The same, if it is still this one.
    pub async fn delete_this_stream(&self, name: &str, id: StreamId) -> Result<(), Error> {
        self.change_everywhere(AdminChange::DeleteThisStream(name.into(), id)).await
    }

    /// Makes a change, and waits until the nodes that must have heard of it.
    async fn change_everywhere(&self, change: AdminChange) -> Result<(), Error> {
        let request = AdminRequest::Change(self.nonce(), change, None);
        let began = tokio::time::Instant::now();
        while let AdminResponse::Obstacles(unheard) = self.ask(request.clone()).await? {
            if began.elapsed() >= self.client.options().call_timeout {
                return Err(Error::TimedOut { waited: began.elapsed(), trouble: unheard.concat() });
            }
            tokio::time::sleep(tidelog_protocol::timing::BACKOFF).await;
        }
        Ok(())
    }

    /// Changes what a stream keeps for the Kinesis API, on the same terms.
    pub async fn change_kinesis(&self, name: &str, id: StreamId, change: KinesisChange) -> Result<(), Error> {
        let change = AdminChange::KinesisOfThisStream(name.into(), id, change);
        self.change(change).await.map(drop)
    }

    /// The id of the stream that has this name, or else one that no stream has. The change is then refused too, unless an
    /// earlier attempt has made it, and the cluster remembers that.
    pub async fn id_for_a_change(&self, name: &str) -> Result<StreamId, Error> {
        match self.stream_afresh(name).await {
            Err(Error::Refused(Refusal::UnknownStream(_) | Refusal::Denied(_))) => Ok(StreamId(0)),
            found => Ok(found?.id),
        }
    }

    /// Splits, merges or rolls, and waits for the outcome.
    pub async fn reshard(&self, stream: &str, reshard: Reshard) -> Result<ReshardOutcome, Error> {
        let response = self.change(AdminChange::Reshard(stream.into(), reshard)).await?;
        let AdminResponse::Resharded(outcome) = response else { return Err(Error::Protocol) };
        Ok(outcome)
    }

    /// What [`force_seal`](Self::force_seal) would put at risk. It changes nothing.
    pub async fn assess_force_seal(&self, stream: &str, id: PartitionId) -> Result<Vec<Risk>, Error> {
        let response = self.ask(AdminRequest::AssessForceSeal(stream.into(), id)).await?;
        let AdminResponse::Risks(risks) = response else { return Err(Error::Protocol) };
        Ok(risks)
    }

    /// Ends a partition whose majority is gone for good, and returns the partitions that take over.
    /// **Saved records may be lost,** but it is refused if more is at risk than `consent` covers.
    pub async fn force_seal(
        &self,
        stream: &str,
        id: PartitionId,
        consent: Consent,
    ) -> Result<Vec<PartitionId>, Error> {
        self.force_seal_with(stream, id, consent, OldCommits::Keep).await
    }

    /// The same, with a choice for a slot that has too many gaps already.
    pub async fn force_seal_with(
        &self,
        stream: &str,
        id: PartitionId,
        consent: Consent,
        old_commits: OldCommits,
    ) -> Result<Vec<PartitionId>, Error> {
        let change = AdminChange::ForceSealAsAgreed(stream.into(), id, Box::new(consent), old_commits);
        match self.change(change).await? {
            AdminResponse::Resharded(ReshardOutcome::Done(children)) => Ok(children),
            _ => Err(Error::Protocol),
        }
    }

    /// Begins to move everything off a node. [`status`](Self::status) says when it is drained.
    pub async fn drain(&self, node: Address) -> Result<(), Error> {
        self.change(AdminChange::Drain(node)).await.map(drop)
    }

    /// Lets a draining node take load again.
    pub async fn undrain(&self, node: Address) -> Result<(), Error> {
        self.change(AdminChange::Undrain(node)).await.map(drop)
    }

    /// Takes a node that has been drained and stopped out of the cluster.
    pub async fn remove_node(&self, node: Address) -> Result<(), Error> {
        self.change(AdminChange::RemoveNode(node)).await.map(drop)
    }

    /// Why stopping `node` now would halt writes or reads. If there are no reasons, it is safe to stop, until some other
    /// node is stopped. This `wait`s up to so long for that to be so.
    pub async fn obstacles_to_stopping(&self, node: &Address, wait: Duration) -> Result<Vec<String>, Error> {
        self.obstacles_other_than(None, node, wait).await
    }

    /// The same, for a cluster whose disks are all slow: it accepts that writes may wait over 5 s after the stop.
    pub async fn obstacles_beyond_slow_disks(
        &self,
        node: &Address,
        wait: Duration,
    ) -> Result<Vec<String>, Error> {
        self.obstacles_other_than(Some(tidelog_protocol::wire::SLOW_DISKS), node, wait).await
    }

    async fn obstacles_other_than(
        &self,
        accepted: Option<&str>,
        node: &Address,
        wait: Duration,
    ) -> Result<Vec<String>, Error> {
        let began = tokio::time::Instant::now();
        loop {
            // The controller holds back a bad answer for a while, which paces this loop.
            match self.ask(AdminRequest::SafeToStop(node.clone())).await {
                Ok(AdminResponse::Obstacles(mut all)) => {
                    all.retain(|obstacle| Some(obstacle.as_str()) != accepted);
                    if all.is_empty() || began.elapsed() >= wait {
                        return Ok(all);
                    }
                }
                Err(Error::TimedOut { .. }) if began.elapsed() < wait => {}
                Ok(_) => return Err(Error::Protocol),
                Err(error) => return Err(error),
            }
        }
    }

    /// Issues a credential, and gives its proof. The cluster will never tell the secret to anyone else.
    pub async fn issue_credential(&self, name: &str, grants: Vec<Grant>) -> Result<Proof, Error> {
        self.issue_credential_with_quota(name, grants, Default::default()).await
    }

    /// The same, for a credential that has a quota from the start.
    pub async fn issue_credential_with_quota(
        &self,
        name: &str,
        grants: Vec<Grant>,
        quota: tidelog_protocol::Quota,
    ) -> Result<Proof, Error> {
        self.issue(NewCredential { name: name.into(), grants, quota, ..NewCredential::default() }).await
    }

    /// The same, with every option.
    pub async fn issue(&self, new: NewCredential) -> Result<Proof, Error> {
        let ticket = Secret::random();
        let AdminResponse::Secret(secret) = self.ask(AdminRequest::Claim(Hidden(ticket.0))).await? else {
            return Err(Error::Protocol);
        };
        let (id, NewCredential { name, grants, quota, groups, replaces }) = (ticket.claims(), new);
        self.change(AdminChange::Issue(Credential {
            quota,
            groups,
            replaces,
            ..Credential::new(id, &name, grants)
        }))
        .await?;
        Ok(Proof { id, secret: Secret(secret.0) })
    }

    /// Changes a credential's rights, and keeps its secret. If some node has not heard of a withdrawal by the call's timeout, it
    /// fails with [`Error::TimedOut`] and names that node. The rights are withdrawn all the same.
    pub async fn change_rights(
        &self,
        id: CredentialId,
        change: tidelog_protocol::RightsChange,
    ) -> Result<(), Error> {
        self.change_everywhere(AdminChange::ChangeRights(id, change)).await
    }

    /// Revokes a credential for good. Each node closes its connections as soon as it hears. If some have not by the call's
    /// timeout, it fails with [`Error::TimedOut`] and names them. The credential is revoked all the same.
    pub async fn revoke_credential(&self, id: CredentialId) -> Result<(), Error> {
        let is_own = self.client.options().credentials.as_ref().is_some_and(|it| it.proof().id == id);
        match self.change_everywhere(AdminChange::Revoke(id)).await {
            // The node can shut the caller out before the answer comes, which says as much.
            Err(Error::TimedOut { trouble, .. }) if is_own && trouble == Refusal::revoked().to_string() => {
                Ok(())
            }
            Err(Error::Refused(why)) if is_own && why == Refusal::revoked() => Ok(()),
            answer => answer,
        }
    }

    /// Changes a credential's quota. Each node takes it up within a second of hearing.
    pub async fn change_quota(
        &self,
        id: CredentialId,
        change: tidelog_protocol::QuotaChange,
    ) -> Result<(), Error> {
        self.change(AdminChange::ChangeQuota(id, change)).await.map(drop)
    }

    /// Every credential, revoked or not.
    pub async fn credentials(&self) -> Result<Vec<Credential>, Error> {
        let AdminResponse::Credentials(all) = self.ask(AdminRequest::ListCredentials).await? else {
            return Err(Error::Protocol);
        };
        Ok(all)
    }

    /// Makes any change, once.
    pub async fn change(&self, change: AdminChange) -> Result<AdminResponse, Error> {
        self.ask(AdminRequest::Change(self.nonce(), change, None)).await
    }

    pub(crate) fn nonce(&self) -> Nonce {
        self.nonce.unwrap_or_else(|| Nonce(fresh_random().random()))
    }

    /// Asks any question.
    pub async fn call(&self, request: Request) -> Result<Response, Error> {
        self.answer_to(|endpoints| endpoints.call(request)).await
    }

    pub(crate) async fn answer_to(
        &self,
        ask: impl FnOnce(&mut Endpoints) -> CallId,
    ) -> Result<Response, Error> {
        let id = self.driver.with(|endpoints, _| {
            let id = ask(endpoints);
            endpoints.set_origin(id, crate::deputy::origin());
            id
        });
        let call = OpenCall { driver: &self.driver, id };
        let (began, waited) = (tokio::time::Instant::now(), self.client.options().call_timeout);
        match tokio::time::timeout(waited, self.driver.wait(|endpoints, _| endpoints.take_answer(call.id)))
            .await
        {
            Ok(Err(Refusal::Unavailable(trouble))) => {
                Err(Error::TimedOut { waited: began.elapsed(), trouble })
            }
            Ok(answer) => Ok(answer?),
            Err(_) => Err(Error::TimedOut {
                waited,
                trouble: self.driver.peek(|endpoints| endpoints.trouble().into()),
            }),
        }
    }

    async fn ask(&self, request: AdminRequest) -> Result<AdminResponse, Error> {
        let Response::Admin(response) = self.call(Request::Admin(request)).await? else {
            return Err(Error::Protocol);
        };
        Ok(response)
    }
}

/// Programs that go through all streams mean their users' own.
fn without_trail(mut streams: Vec<Stream>) -> Vec<Stream> {
    streams.retain(|it| it.name != tidelog_protocol::AUDIT_STREAM);
    streams
}

/// Stops the retries once nobody waits for the answer.
struct OpenCall<'a> {
    driver: &'a Driver<Endpoints>,
    id: CallId,
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.driver.with(|endpoints, _| endpoints.cancel(self.id));
        }
    }
}
