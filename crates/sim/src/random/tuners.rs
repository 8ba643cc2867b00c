//! Two operators who change one stream's settings during the storm, each a setting of its own, and often at once.
//!
//! Each only ever raises its setting, and by too little to matter. So one that is lower than was acknowledged has been undone.

use std::time::Duration;

use tidelog_protocol::wire::{AdminChange, AdminResponse, Amendment, CallId, Request, Response};
use tidelog_protocol::{Instant, Random, StreamId, StreamSettings, marks};

use crate::dice::{Dice, ms};
use crate::{Checked, World, require};

pub(super) struct Tuners {
    random: Random,
    stream: &'static str,
    tuners: [Tuner; 2],
    pub next_at: Instant,
}

struct Tuner {
    value: fn(&StreamSettings) -> u128,
    raise: fn(&mut StreamSettings),
    /// Its open call, with what that is to write, unless it is a read.
    call: Option<(CallId, Option<(StreamId, u128)>)>,
    acknowledged: Option<(StreamId, u128)>,
}

impl Tuners {
    /// Most runs have none.
    pub fn draw(now: Instant, stream: &'static str, mut random: Random) -> Self {
        let tuner = |value, raise| Tuner { value, raise, call: None, acknowledged: None };
        let tuners = [
            tuner(|it| it.roll_bytes.into(), |it| it.roll_bytes += 1),
            tuner(|it| it.local_retention.as_micros(), |it| it.local_retention += Duration::from_micros(1)),
        ];
        Self { next_at: if random.chance(0.15) { now } else { Instant::NEVER }, stream, tuners, random }
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        if world.now() < self.next_at {
            return Ok(());
        }
        self.next_at = world.now() + self.random.up_to(ms(200));
        for tuner in &mut self.tuners {
            if self.random.chance(0.7) {
                tuner.step(self.stream, world);
            }
        }
        self.check(world)
    }

    pub fn check(&self, world: &World) -> Checked {
        for Tuner { value, acknowledged, .. } in &self.tuners {
            let now =
                acknowledged.and_then(|(id, least)| Some((value(&world.map().stream(id)?.settings), least)));
            require!(
                Saved,
                now.is_none_or(|(now, least)| now >= least),
                "a change of settings was undone: {now:?}"
            );
        }
        Ok(())
    }
}

impl Tuner {
    fn step(&mut self, name: &str, world: &mut World) {
        let Some((call, written)) = self.call else {
            return self.call = Some((world.call(Request::ResolveAfresh(name.into())), None));
        };
        let Some(answer) = world.reply(call).cloned() else { return };
        self.call = None;
        match answer {
            Ok(Response::Resolve(stream, _)) => {
                let mut to = stream.settings.clone();
                (self.raise)(&mut to);
                let written = (stream.id, (self.value)(&to));
                let amendment = Box::new(Amendment { stream: stream.id, from: stream.settings, to });
                self.call =
                    Some((world.change(AdminChange::AmendStream(name.into(), amendment)), Some(written)));
            }
            Ok(Response::Admin(AdminResponse::Done)) => self.acknowledged = written,
            Ok(Response::Admin(AdminResponse::Outdated)) => {
                marks::reached("sim: two changes of settings met")
            }
            _ => {}
        }
    }
}
