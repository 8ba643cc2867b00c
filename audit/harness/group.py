"""A consumer group whose members keep joining and leaving."""

import signal
import threading

PATIENCE_S = 30


def await_exit(record, client, limit_s):
    if not client.exits_within(limit_s):
        client.kill()
        record.expect("I7", False, "a reader exits when it is done or told to", client.name)


class Group:
    def __init__(self, cli, stream, name, *flags):
        self._cli, self._args = cli, ("consume", stream, "--group", name, *flags)
        self._name = name
        self.members, self.lock = [], threading.Lock()

    def join(self, *flags):
        return self._cli.spawn("member", *self._args, *flags, group=self._name)

    def churn(self, rng, stop):
        with self.lock:
            self.members += [self.join() for _ in range(3)]
        while not stop.wait(rng.uniform(2, 5)):
            with self.lock:
                leaver = self.members.pop(rng.randrange(len(self.members)))
                self.members.append(self.join())
            leaver.signal(signal.SIGTERM)
            await_exit(self._cli.record, leaver, 120)
        await_exit(self._cli.record, self.join("--until-end"), PATIENCE_S)
        for member in self.members:
            member.signal(signal.SIGTERM)
            await_exit(self._cli.record, member, PATIENCE_S)
