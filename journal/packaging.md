# Packaging, and a test run that uses its cores

## A static program

| option | why, or why not |
|---|---|
| musl | The usual way. Its Rust target could not be installed on the build machine, so it is untried |
| A dynamic program on a base image | Needs a registry to build, and brings a system to keep patched |
| **glibc, linked statically** | Chosen. It needs only the ordinary toolchain, and keeps glibc's `memcpy`. The allocator is mimalloc either way |

Static glibc is known for failing to look up names, since it loads plug-ins for that. From 2.34, `/etc/hosts` and DNS are built in. It would still load any other plug-in
that `nsswitch.conf` names, perhaps of another glibc, so the program tells it to use those two only. With a file that named nothing but a missing plug-in, three nodes found each other by both means.

These are records a server CPU-second. Alternating runs on the busy machine differed twofold among themselves, so each pair ran at the same time, for 6 s.

| | dynamic | static |
|---|---|---|
| `fleet-16`, 200 clients | 32,300, 42,700, 34,700 | 33,600, 40,700, 34,200 |
| `bulk-16`, 100,000 a second | 34,400, 39,500, 51,700 | 34,300, 40,400, 53,000 |

No pair differs by 5%. [The image could not be run](../docs/deploying.md#what-has-been-tried).

## The test run

It took 17 minutes on 32 cores, which were mostly idle.

- Both programs were built twice, since `cargo test` switches on features of dependencies that `cargo build` does not. The tests' builds are now used.
- The test that fails each system call in turn spent 87 s on one life after another. With several at once it takes 14 s, for the same calls.
- With 24 cores or more, what has no time limit runs side by side: lints, downloads, builds, the libraries' tests and the simulation. The tests of real processes then run alone. Last come the
  four suites of clients together, which mostly wait for timers. With fewer cores everything takes turns, as before.

The first whole run, on a fresh clone, passed in 828 s. For the first 8 minutes other work held the load average at 130 to 190, so the builds took most of that: the tests of real
processes began at 550 s and took 79, and the four suites took 198 together, against about 600 in turn.
