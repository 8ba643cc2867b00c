# The tools for a new cluster version checked too little

**Found by** a review, before version 3 was added. No cluster was harmed, but each fault could have hidden a broken upgrade.

- **`scripts/rolling-upgrade` chose the wrong old build:** the commit before the last change of `version.rs`. That was a build with a
  version 3 that was later withdrawn. It now starts from the commit in `tests/golden/last-release.toml`.
- **A second change of format within one version needed `scripts/golden --rewrite`,** which accepted changes to released formats too.
  Now the lines of a version that is not yet released may change freely, and no others. `--rename` remains for names, and may only
  replace lines one for one. The test is `only_the_formats_of_an_unreleased_version_may_change`.
- **The simulator upgraded from the oldest version,** so with three it would never have played a cluster at 2. It now starts from
  `Versions::OF_THE_LAST_RELEASE`, in the search and in the scenarios. A test holds that to the same file.

**Cost.** The search no longer upgrades from version 1. Two scenarios still do.

**The map could gain no field,** since its encoding is positional. It begins with its version, so from version 3 on a second
struct follows it: `Safeguards`. Below that version its bytes are those of release 0.2.
