"""Three nodes go back to a backup, and are given up. Two then get copies of their later folders, and meet the third 6 s late.
The controller must not halt, and the stream must take writes again.
`one`: only one gets its later folder, which shows it in about one run of three. `control`: the two keep their folders."""
import re
from core_lib import *
c = Cluster(3); c.cut([]); c.ok("stream", "create", "s", "--partitions", 2)
def put(tag): c.produce("s", [{"key": f"k{i % 9}", "value": f"{tag}{i}"} for i in range(50)]); time.sleep(1.5)
def keep(name):
    for n in c.nodes: n.kill()
    for n in c.nodes: sh(f"cp -a {n.dir} {n.home}/{name}")
def put_back(n, name): sh(f"rm -rf {n.dir}; cp -a {n.home}/{name} {n.dir}"); n.boots += 1
def give_up(address): return c.run("node", "give-up", address, "--accept-loss").returncode == 0
put("a"); keep("backup"); [n.start() for n in c.nodes]; need(c.healthy(), "not healthy after the backup")
for i in range(5): c.ok("stream", "create", f"o{i}", "--partitions", 1); c.ok("stream", "delete", f"o{i}")
put("b"); keep("latest")
for n in c.nodes: put_back(n, "backup"); n.start("--restored")
time.sleep(2); need(until(lambda: give_up(c.nodes[0].address), 20), "give-up"); need(c.healthy(), "not healthy on the backup"); put("c")
later, third = c.nodes[:1 if "one" in sys.argv else 2], c.nodes[2]
[n.kill() for n in later]; c.cut([pair for n in later for pair in ((n, third), (third, n))])
for n in later: CONTROL or put_back(n, "latest"); n.start()
time.sleep(6); c.cut([])
time.sleep(12); halt = re.search(r"controller changes nothing.*?give-up ([\d.:]+)", str(c.status()["problems"]))
lines = "".join(json.dumps({"key": f"k{i}", "value": "d"}) + "\n" for i in range(9))
saved = c.run("produce", "s", "--json", "--deadline", 20, input=lines).stdout.count('"saved"')
say(c.status()["problems"])
verdict(bool(halt) or saved < 9, f"halted: {bool(halt)}, and {saved} of 9 records were saved in 20 s")
