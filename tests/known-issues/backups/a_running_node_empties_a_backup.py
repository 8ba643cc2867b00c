"""The three voters are put back from a cp backup (with `restored`: --restored). One more node (`nodes=5`: two) runs throughout.
Since the backup, every partition has been rolled (`delete`: the stream has been deleted; `drain`: a voter's files have moved too).
The operator runs the `node give-up` that `status` names. `control`: the other nodes are off until after that."""
from core_lib import *
import re, glob
c = Cluster(5 if "nodes=5" in sys.argv else 4); back, rest = c.nodes[:3], c.nodes[3:]
c.ok("stream", "create", "s", "--partitions", 8)
def put(tag): need(c.run("produce", "s", "--json", input="".join(json.dumps({"key": f"k{i}", "value": f"<<{tag}{i}>>"}) + "\n" for i in range(100))).stdout.count('"saved"') == 100, "writes")
def roll(): [c.ok("partition", "roll", "s", p["id"]) for p in c.partitions("s")]
put("sealed"); roll(); put("open"); time.sleep(2); say({p["id"]: "".join(sorted(r[-1] for r in p["replicas"])) for p in c.partitions("s")})
for n in back: n.signal(signal.SIGSTOP)
for n in back: sh(f"cp -a {n.dir} {n.home}/bak")
for n in back: n.signal(signal.SIGCONT)
if "delete" in sys.argv: d = c.run("stream", "delete", "s", "--yes"); d.returncode == 0 or c.ok("stream", "delete", "s")
else: put("later"); roll()
time.sleep(2); [n.process.kill() for n in back + rest * CONTROL]; [n.kill() for n in back + rest * CONTROL]
for n in back: sh(f"rm -rf {n.dir}; cp -a {n.home}/bak {n.dir}"); n.boots += 1; n.start(*["--restored"] * ("restored" in sys.argv))
def give_up():
    ps = " ".join(c.status()["problems"]); who = re.findall(r"those changes, see `tidelog node give-up (\S+)`", ps) + re.findall(r"give-up (\S+:700[012])`", ps)
    if who: d = c.run("node", "give-up", who[0], "--accept-loss", timeout=15); say("give-up:", d.returncode, d.stdout, d.stderr)
time.sleep(7); give_up(); [n.start() for n in rest * CONTROL]; time.sleep(5); c.healthy(3) or give_up(); ok = c.healthy(12); ok or say(c.status()["problems"])
d = c.run("consume", "s", "--until-end", "--json", timeout=6); got = {t: d.stdout.count("<<" + t) for t in ("sealed", "open", "later")}
disk = {m for n in c.nodes for f in glob.glob(n.dir + "/*") if os.path.isfile(f) and not re.search("wal|spare", f) for m in re.findall(rb"<<(?:sealed|open)\d+>>", open(f, "rb").read() + sp.run([BIN, "dump", f], capture_output=True).stdout)}
verdict(got["sealed"] + got["open"] < 200, f"healthy {bool(ok)}, read exit {d.returncode} {d.stderr[-150:]}, {got}; the backup had 100 sealed and 100 open; {len(disk)} of them are in some file")
