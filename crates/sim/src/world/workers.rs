//! Starting and stopping the members of consumer groups.

use tidelog_client::GroupOptions;

use super::World;
use crate::Host;
use crate::clients::{Application, Worker};

impl World {
    /// Starts a member of `stream`'s one group.
    pub fn add_worker(&mut self, stream: &str, options: GroupOptions) -> usize {
        self.add_application(stream, options, Application::default())
    }

    /// The same, for one that treats its records in this way.
    pub fn add_application(
        &mut self,
        stream: &str,
        options: GroupOptions,
        application: Application,
    ) -> usize {
        let (index, endpoints) = (self.workers.len(), self.endpoints(None));
        tracing::info!("worker{index} starts on {stream}");
        self.workers.push(Worker::start(Host::Worker(index), endpoints, stream.into(), options, application));
        self.begin_process(Host::Worker(index));
        index
    }

    /// Kills a worker, and starts a new member in its place.
    pub fn restart_worker(&mut self, index: usize) {
        tracing::info!("worker{index} restarts");
        let (host, endpoints) = (Host::Worker(index), self.endpoints(None));
        let Worker { stream, options, application, .. } = &self.workers[index];
        self.workers[index] = Worker::start(host, endpoints, stream.clone(), options.clone(), *application);
        self.net.process_ended(host);
        self.begin_process(host);
    }

    /// Whether a worker is sure that it has not been replaced.
    pub fn has_lease(&mut self, index: usize) -> bool {
        let now = self.now;
        let moment = self.cpu(Host::Worker(index)).moment(now);
        self.workers[index].has_lease(moment)
    }

    /// How often a worker has been told that it was replaced.
    pub fn expulsions(&self, index: usize) -> usize {
        self.workers[index].expulsions
    }

    /// Whether a worker has been given records that it has not written.
    pub fn has_records_in_hand(&self, index: usize) -> bool {
        self.workers[index].has_records_in_hand()
    }

    /// Has a worker write and commit all that it has been given.
    pub fn commit_worker(&mut self, index: usize) {
        tracing::debug!("worker{index} commits");
        self.workers[index].commit();
        self.wake(Host::Worker(index));
    }

    /// Whether a worker is still waiting for the commit that it last asked for.
    pub fn is_committing(&self, index: usize) -> bool {
        self.workers[index].is_committing()
    }

    /// Has a worker finish, and leave its group.
    pub fn dismiss_worker(&mut self, index: usize) {
        tracing::info!("worker{index} leaves");
        self.workers[index].leave();
        self.wake(Host::Worker(index));
    }
}
