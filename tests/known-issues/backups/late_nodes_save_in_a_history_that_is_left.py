"""Five nodes. The voters are put back (--restored) and given up, while nodes 3 and 4 are off. Those then return, in full contact with all.
Short producers that have all five addresses run meanwhile. `control`: they begin 8 s after the return."""
from core_lib import *
c = Cluster(5); back, late = c.nodes[:3], c.nodes[3:]; saved = {}
c.ok("stream", "create", "s", "--partitions", 6)
def put(tag, via):
    t = time.time() - T0
    d = c.run("produce", "s", "--json", "--deadline", 3, input="".join(json.dumps({"key": f"k{i}", "value": f"{tag}.{i}"}) + "\n" for i in range(60)), timeout=10, via=via)
    saved.update({f"{tag}.{r['line']}": (round(t, 1), r["partition"]) for l in d.stdout.splitlines() if (r := json.loads(l))["outcome"] == "saved"})
put("a", c.all); time.sleep(1.5)
for n in back: n.signal(signal.SIGSTOP)
for n in back: sh(f"cp -a {n.dir} {n.home}/bak")
for n in back: n.signal(signal.SIGCONT)
for p in c.partitions("s"): c.ok("partition", "roll", "s", p["id"])
put("b", c.all); time.sleep(2); say({p["id"]: "".join(sorted(r[-1] for r in p["replicas"])) for p in c.partitions("s")}); [n.process.kill() for n in c.nodes]; [n.kill() for n in c.nodes]
for n in back: sh(f"rm -rf {n.dir}; cp -a {n.home}/bak {n.dir}"); n.boots += 1; n.start("--restored")
time.sleep(4); need(c.run("node", "give-up", back[0].address, "--accept-loss", timeout=30).returncode == 0, "give-up"); time.sleep(2); saved.clear()
[n.start() for n in late]; say("late nodes start"); CONTROL and time.sleep(8); ths = []
for i in range(30):
    via = [n.address for n in c.nodes]; random.shuffle(via); ths.append(threading.Thread(target=put, args=(f"c{i}", ",".join(via)))); ths[-1].start(); time.sleep(0.1)
[t.join() for t in ths]; say("saved in partitions of the lost history:", sum(6 < p <= 12 for _, p in saved.values())); ok = c.healthy(20); d = c.run("consume", "s", "--until-end", "--json", timeout=8); need(d.returncode == 0, d.stderr)
got = {r["value"] for l in d.stdout.splitlines() if "key" in (r := json.loads(l))}; lost = set(saved) - got
say(sorted({saved[v] for v in lost})); print(sh(f"cd {ROOT}; grep -aE 'gone on|another hist|=== |started|listening' n3.log | cut -c1-150").stdout)
verdict(lost, f"healthy {bool(ok)}; {len(lost)} of {len(saved)} records saved after the late nodes' return are not in the stream")
