//! Starting the programs that use the real gateways, and demanding that they get to the end.

use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use tidelog_client::Proof;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{
    Credential, CredentialId, Grant, HashFunction, Instant, Partitioner, Right, Slots, StreamSettings,
};
use tidelog_security::Secret;

use super::World;
use super::cluster::RECOVERY_TIME;
use super::ports::IDENTITY;
use crate::apps::{self, App, Habits, Program};
use crate::clients::Moment;
use crate::dice::{Dice, secs};
use crate::tasks::{Tasks, lock};
use crate::{Checked, Host, require};

pub(super) struct AppProcess {
    tasks: Option<Tasks>,
    app: App,
    program: Program,
}

impl World {
    /// Makes a topic for those programs, and waits until that is done.
    pub fn create_app_topic(
        &mut self,
        name: &'static str,
        (slots, partitions): (u32, u32),
        settings: StreamSettings,
    ) -> Checked {
        let hash =
            HashFunction::Slots(Slots::new(slots, Partitioner::Murmur2).expect("a topic has some slots"));
        lock(&self.checker.apps).slots.insert(name, slots as i32);
        self.demand_change(AdminChange::CreateStream { name: name.into(), partitions, hash, settings })
    }

    /// Issues a credential that has these rights over every stream, and waits until that is done.
    pub fn issue_credential(&mut self, name: &str, rights: &[Right]) -> Checked<CredentialId> {
        let id = Secret(self.random.random()).claims();
        let grants = rights.iter().map(|&right| Grant { right, stream: None }).collect();
        let credential = Credential::new(id, name, grants);
        self.demand_change(AdminChange::Issue(credential)).map(|()| id)
    }

    /// Has the operator ask for that. From now on its programs may be refused, and then stop.
    pub fn revoke_credential(&mut self, id: CredentialId) {
        lock(&self.checker.apps).revoked.insert(id);
        self.change(AdminChange::Revoke(id));
    }

    fn demand_change(&mut self, change: AdminChange) -> Checked {
        let request = AdminRequest::Change(Nonce(self.random.random()), change, None);
        let answer = self.ask(Request::Admin(request.clone()))?;
        require!(Sanity, answer.is_ok(), "{request:?} is answered {answer:?}");
        Ok(())
    }

    /// Starts a program on a machine of its own. The nodes must [have ports](crate::Setup::has_ports).
    pub fn add_app(&mut self, program: Program, habits: Habits) -> Host {
        assert!(self.setup.has_ports, "only a node that has ports can serve {program:?}");
        let host = Host::App(self.apps.len());
        let process = self.launch(host, program, habits);
        self.apps.push(process);
        host
    }

    /// Kills a program, and starts it again.
    pub fn restart_app(&mut self, host: Host) {
        let Host::App(index) = host else { return };
        self.kill_app(host);
        self.apps[index] = self.launch(host, self.apps[index].program, self.apps[index].app.habits);
    }

    /// Kills a program for good. What it has sent may still arrive.
    pub fn kill_app(&mut self, host: Host) {
        let Host::App(index) = host else { return };
        tracing::info!("{host} is killed");
        self.apps[index].tasks = None;
        self.net.process_ended(host);
        lock(&self.checker.apps).on_ended(host);
    }

    /// Has a program begin nothing more, and see through what it has begun. A member leaves its group.
    pub fn dismiss_app(&mut self, host: Host) {
        let Host::App(index) = host else { return };
        tracing::info!("{host} is dismissed");
        self.apps[index].app.is_finishing.store(true, Relaxed);
    }

    pub(super) fn programs(&self) -> impl Iterator<Item = Program> {
        self.apps.iter().map(|it| it.program)
    }

    fn launch(&mut self, host: Host, program: Program, habits: Habits) -> AppProcess {
        tracing::info!("{host} starts: {program:?}, {habits:?}");
        let tasks = Tasks::new(self.random.fork());
        let app = App {
            host,
            habits,
            nodes: self.nodes().map(|node| self.address_of(node)).collect(),
            proof: habits.credential.map(|id| Proof { id, secret: IDENTITY.cluster_key().secret_of(id) }),
            dialler: tasks.dialler(),
            observed: self.checker.apps.clone(),
            is_finishing: Default::default(),
        };
        lock(&self.checker.apps).on_started(host, matches!(program, Program::Member { .. }));
        tasks.enter(|| drop(tokio::spawn(apps::run(app.clone(), program))));
        self.begin_process(host);
        AppProcess { tasks: Some(tasks), app, program }
    }

    pub(super) fn turn_app(&mut self, index: usize, moment: Moment) -> Checked<Instant> {
        let Some(tasks) = &mut self.apps[index].tasks else { return Ok(Instant::NEVER) };
        let (now, mut sockets) = (moment.local.instant, self.net.sockets(Host::App(index)));
        tasks.receive(now, &mut sockets);
        tasks.run(moment.local)?;
        let wake_at = tasks.transmit(now, &mut sockets);
        lock(&self.checker.apps).verdict()?;
        Ok(if tasks.has_no_tasks() { Instant::NEVER } else { wake_at })
    }

    /// Demands that the programs finish, and that new ones then find all that those were promised. All faults must have ended.
    pub fn settle_apps(&mut self, auditor: Habits) -> Checked {
        lock(&self.checker.apps).is_calm = true;
        let deadline = self.now + 2 * RECOVERY_TIME;
        self.wait_out(deadline, |world| Ok(lock(&world.checker.apps).group_lag()))?;
        self.finish_apps(|program| !program.only_reads())?;
        // What a program has given up may still be on its way.
        self.run_for(secs(1))?;
        self.add_app(Program::Auditor, auditor);
        self.finish_apps(|_| true)?;
        lock(&self.checker.apps).review()
    }

    /// Demands that the programs finish, and then that a [comparer](Program::Comparer) finds no difference.
    pub fn compare_readers(&mut self) -> Checked {
        lock(&self.checker.apps).is_calm = true;
        self.finish_apps(|program| program != Program::Comparer)?;
        self.finish_apps(|_| true)
    }

    fn finish_apps(&mut self, is_chosen: impl Fn(Program) -> bool) -> Checked {
        let chosen = (0..self.apps.len()).filter(|it| is_chosen(self.apps[*it].program));
        let chosen = Vec::from_iter(chosen.map(Host::App));
        chosen.iter().for_each(|host| self.dismiss_app(*host));
        self.wait_out(self.now + 2 * RECOVERY_TIME, |world| {
            let observed = lock(&world.checker.apps);
            Ok(chosen.iter().find_map(|host| observed.lag_of(*host)))
        })
    }
}
