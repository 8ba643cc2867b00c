"""The old cluster's retention has deleted records that it had saved after the cut."""

import select
import shutil
import time
from pathlib import Path

from programs import wait_for
from test_failover import paused
from test_known_issues import WrongLog, known_issue
from test_restores import archive, cluster


@known_issue("it looks only at the partitions that the old map still has")
def test_a_loss_that_the_old_clusters_retention_has_deleted_is_named(tmp_path: Path) -> None:
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        nodes, topic = site.nodes, site.create("pay", 1)

        def ids(*flags: str) -> list[int]:
            return [it["id"] for it in nodes.json("stream", "describe", topic, *flags)[0]["partitions"]]

        nodes.produce(topic, [("van", "restored")])
        archive(site, topic)
        with paused(*nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "copy")
        nodes.produce(topic, [("van", "lost")])
        (lost,) = ids()
        archive(site, topic)
        nodes.tidelog("stream", "configure", topic, "--retention", "1s")
        wait_for(lambda: lost not in ids("--lineage"), lambda: ids("--lineage"))
        nodes.tidelog("stream", "configure", topic, "--retention", "off")
        # So that every folder's map has the deletion.
        time.sleep(5)
        for node in range(3):
            nodes.kill(node)
        for dying in nodes.dying:
            select.select([dying], [], [], 60)
        folders = [shutil.copytree(it["dir"], tmp_path / str(n)) for n, it in enumerate(nodes.nodes)]
    copy = f"file://{tmp_path}/copy"
    with cluster(tmp_path / "new", "--restore", copy) as site:
        counts = site.nodes.json("salvage", *folders, "--after", copy)
        if not any(lost in it["incomplete"] for it in counts):
            raise WrongLog(counts)
