"""Real nodes on loopback. Exit 1: bug, 0: none, 2: set-up failed."""
import fcntl, json, os, random, shutil, signal, struct, subprocess as sp, sys, tempfile, threading, time, traceback
BIN = os.environ.get("TIDELOG", "tidelog")
CONTROL = "control" in sys.argv[1:]
ROOT = tempfile.mkdtemp(prefix="core-")
T0 = time.time()
_children = []
def leave(code, line):
    for p in _children:
        if p.poll() is None: p.kill()
    print(line, flush=True); os._exit(code)
def _crashed(*e):
    traceback.print_exception(*e); leave(2, "SET-UP FAILED: an exception")
sys.excepthook = _crashed
def say(*w): print(f"[{time.time() - T0:5.1f}]", *w, flush=True)
def need(h, why):
    if not h: leave(2, f"SET-UP FAILED: {why}")
    return h
def verdict(bug, line): leave(1 if bug else 0, ("BUG: " if bug else "OK: ") + line)
def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while not (r := test()) and time.time() < end: time.sleep(step)
    return r
def spawn(argv, **how):
    p = sp.Popen([str(w) for w in argv], **how); _children.append(p); return p
def sh(c): return sp.run(c, shell=True, check=True, capture_output=True, text=True)
class Node:
    def __init__(s, n, flags, image):
        s.n, s.flags, s.port, s.gid = n, list(flags), 7000 + n, 4000 + n
        s.address, s.http = f"127.0.0.1:{s.port}", f"127.0.0.1:{8000 + n}"
        s.home, s.log, s.boots, s.image, s.process = f"{ROOT}/n{n}", f"{ROOT}/n{n}.log", 0, image, None
        s.dir = s.home + "/data"; os.mkdir(s.home)
        if image:
            sh(f"truncate -s {image} {s.home}.img && mkfs.ext4 -q -m0 {s.home}.img"); s.mount()
    def __repr__(s): return f"n{s.n}"
    def mount(s): sh(f"mount -o loop,commit=300,{os.environ.get('MOUNT', 'data=writeback')} {s.home}.img {s.home}")
    def start(s, *more):
        log = open(s.log, "a"); log.write(f"=== start at {time.time() - T0:.1f}\n"); log.flush()
        env = dict(os.environ)
        s.process = spawn([(b := getattr(s, "bin", os.environ.get("FIRST", BIN))), "node", "--dir", s.dir, "--listen", s.address, "--http", s.http, "--seeds", s.seeds,
            *([] if "0.2" in b else ["--run-dir", f"{ROOT}/run{s.n}-{s.boots}"]), *s.flags, *more], stdin=sp.DEVNULL, stdout=log, stderr=log, group=s.gid, env=env)
    def up(s): return s.process.poll() is None
    def kill(s): s.process.kill(); s.process.wait()
    def signal(s, which): s.process.send_signal(which)
    def lose_power(s):
        """All that was not synced is gone: ext4 is shut down without a flush."""
        s.kill(); s.boots += 1
        if s.image:
            fd = os.open(s.home, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd)
            need(until(lambda: sp.run(["umount", s.home], capture_output=True).returncode == 0, 10), "umount"); s.mount()
class Cluster:
    def __init__(s, count=3, flags=(), init=(), image=None, voters=3):
        s.nodes = [Node(n, flags, image) for n in range(count)]
        s.all = ",".join(n.address for n in s.nodes); s.seeds = ",".join(n.address for n in s.nodes[:voters])
        for n in s.nodes: n.seeds = s.seeds; n.start()
        need(until(lambda: s.run("init", *init, via=s.seeds).returncode == 0, 30), "init failed")
        need(until(lambda: len((it := s.status()).get("nodes", [])) == count and it["healthy"], 60), "not healthy")
    def at(s, a): return next(n for n in s.nodes if n.address == a)
    def argv(s, *w, via=None): return [os.environ.get("FIRST", BIN) if w[0] == "init" else BIN, *map(str, w), "--cluster", via or s.all]
    def run(s, *w, via=None, timeout=60, input=None):
        try: return sp.run(s.argv(*w, via=via), capture_output=True, text=True, timeout=timeout, input=input or "")
        except sp.TimeoutExpired as e: return sp.CompletedProcess(w, None, (e.stdout or b"").decode(), (e.stderr or b"").decode())
    def lines(s, *w, **h):
        d = s.run(*w, "--json", **h); need(d.returncode == 0, f"{w}: {d.stdout[-300:]} {d.stderr}")
        return [json.loads(l) for l in d.stdout.splitlines()]
    def ok(s, *w, **h): return (s.lines(*w, **h) or [None])[-1]
    def status(s):
        o = s.run("status", "--json", "--timeout", 4).stdout
        return json.loads(o) if o.startswith("{") else {"healthy": False, "problems": ["no answer"]}
    def healthy(s, seconds=40): return until(lambda: s.status()["healthy"], seconds, 0.3)
    def partitions(s, st, *f, **h): return sorted(s.ok("stream", "describe", st, *f, **h)["partitions"], key=lambda it: it["first_hash"])
    def produce(s, st, lines, *f, **h): return s.lines("produce", st, *f, input="".join(json.dumps(it) + "\n" for it in lines), **h)
    def records(s, st, *f, **h): return [it for it in s.lines("consume", st, "--until-end", *f, **h) if "key" in it]
    def cut(s, pairs):
        """Drops all packets from a to b, for each pair."""
        r = "".join(f"ct state new meta skgid {n.gid} ct mark set {n.gid}\n" for n in s.nodes)
        r += "".join(f"ct mark {a.gid} tcp dport {b.port} drop\nct mark {b.gid} tcp sport {a.port} drop\n" for a, b in pairs)
        sp.run(["nft", "-f", "-"], input="table inet c {}\nflush table inet c\ntable inet c { chain o { type filter hook output priority 0;\n" + r + "}\n}\n", text=True, check=True)
def mark_connections(count):
    r = "".join(f"ct state new meta skgid {4000+n} ct mark set {4000+n}\n" for n in range(count))
    sp.run(["nft", "-f", "-"], input="table inet m { chain o { type filter hook output priority -10;\n" + r + "}\n}\n", text=True, check=True)
