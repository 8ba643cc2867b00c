"""Six nodes. The first three have the whole stream at the backup. They are drained, then started on an older cp backup, out of the others' reach for 5 s.
Ten seconds after all are in touch again, a producer that has all six addresses writes. The copies are then switched off.
`control`: no cut."""
from core_lib import *
mark_connections(6); c = Cluster(6); back, live = c.nodes[:3], c.nodes[3:]; L = ",".join(n.address for n in live)
[c.ok("node", "drain", n.address) for n in live]; c.ok("stream", "create", "s", "--partitions", 2)
def put(tag, via):
    d = c.run("produce", "s", "--json", "--deadline", 4, input="".join(json.dumps({"key": f"k{i}", "value": f"{tag}.{i}"}) + "\n" for i in range(60)), timeout=10, via=via)
    return {f"{tag}.{r['line']}" for j, l in enumerate(d.stdout.splitlines()) if (r := json.loads(l))["outcome"] == "saved"}
def read(via, *f):
    d = c.run("consume", "s", "--until-end", "--json", *f, timeout=5, via=via); return d.returncode, {r["value"] for l in d.stdout.splitlines() if "key" in (r := json.loads(l))}
saved = put("a", L); time.sleep(1.5); say({p["id"]: "".join(sorted(r[-1] for r in p["replicas"])) for p in c.partitions("s")})
for n in back: n.signal(signal.SIGSTOP)
for n in back: sh(f"cp -a {n.dir} {n.home}/bak")
for n in back: n.signal(signal.SIGCONT)
[c.ok("node", "undrain", n.address) for n in live]
for n in back: c.healthy(); d = c.run("node", "drain", n.address); need(d.returncode == 0, d.stderr)
saved |= put("b", L); need(len(saved) == 120 and c.healthy(), "writes")
for n in back: n.process.terminate(); n.process.wait(); sh(f"rm -rf {n.dir}; cp -a {n.home}/bak {n.dir}"); n.boots += 1
CONTROL or c.cut([p for a in back for b in live for p in ((a, b), (b, a))])
[n.start() for n in back]; time.sleep(5); c.cut([]); time.sleep(10)
say([p[:90] for p in c.status()["problems"]][:3])
for i in range(8):
    s = put(f"c{i}", c.all); saved |= s; code, got = read(c.all); say("saved", len(s), "| read", code, len(got), "of", len(saved))
[n.up() and n.kill() for n in back]; time.sleep(2); code, got = read(L); need(code == 0, "read")
verdict(saved - got, f"{len(saved - got)} of {len(saved)} saved records are not in the live cluster")
