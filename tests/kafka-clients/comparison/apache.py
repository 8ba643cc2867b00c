"""One Apache Kafka broker on loopback. It has an open port, and one that asks for a password."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from programs import JAVA, wait_for

from ports import free_ports

#: The one user of the second port. It has no rights until a case grants them.
USER = ("billing", "secret")
SCRAM = "org.apache.kafka.common.security.scram.ScramLoginModule required;"

SETTINGS = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{controller}
controller.listener.names=CONTROLLER
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
listeners=PLAINTEXT://127.0.0.1:{plain},SASL_PLAINTEXT://127.0.0.1:{sasl},CONTROLLER://127.0.0.1:{controller}
log.dirs={folder}/data
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
log.index.size.max.bytes=4096
log.cleaner.dedupe.buffer.size=2097152
group.initial.rebalance.delay.ms=0
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:ANONYMOUS
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
listener.name.sasl_plaintext.scram-sha-256.sasl.jaas.config={scram}
listener.name.sasl_plaintext.scram-sha-512.sasl.jaas.config={scram}
listener.name.sasl_plaintext.plain.sasl.jaas.config=\
org.apache.kafka.common.security.plain.PlainLoginModule required user_{user[0]}="{user[1]}";
"""


@contextlib.contextmanager
def broker(folder: Path) -> Iterator[tuple[int, int]]:
    """Gives the two ports."""
    plain, sasl, controller = free_ports(3)
    settings, log = folder / "server.properties", folder / "broker.log"
    ports = dict(plain=plain, sasl=sasl, controller=controller, scram=SCRAM)
    settings.write_text(SETTINGS.format(folder=folder, user=USER, **ports))
    formatting = ["kafka.tools.StorageTool", "format", "-t", "Y29tcGFyaXNvbmNvbXBhcg", "-c", settings]
    subprocess.run([*JAVA, *formatting], check=True, stdout=subprocess.DEVNULL, timeout=180)
    with log.open("w") as output:
        process = subprocess.Popen([*JAVA, "kafka.Kafka", settings], stdout=output, stderr=output)

    def is_listening() -> bool:
        assert process.poll() is None, log.read_text()
        with socket.socket() as first, socket.socket() as second:
            return first.connect_ex(("127.0.0.1", plain)) == second.connect_ex(("127.0.0.1", sasl)) == 0

    try:
        wait_for(is_listening, log.read_text)
        yield plain, sasl
    finally:
        process.kill()
        process.wait()
