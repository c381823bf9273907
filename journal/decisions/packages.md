# Packages, and one JSON form

**Status:** current.

**Summary:** debhelper packs the release binary into two Debian packages that restart nothing and own no data. The containers are tested without an engine. The command line writes the contract's messages as its JSON.

**The problem.** Kestrel could only be built in a clone, and its systemd units had never run. The command line also had its own JSON for most answers of the ledger, so a member needed two parsers.
None of this is on the critical path, so there is no roofline.

## One JSON form

The command line called a verdict `outcome`, flattened accounts and members, and wrote 64-bit numbers bare. One page of its feed mixed both forms, because the request inside an entry already came from the contract.

| Option | |
|---|---|
| Keep both, and add a flag | Two forms for good. |
| Change HTTP | Its form is documented and generated from the protos, and survives JavaScript. |
| **Encode the contract's messages** | Chosen. It breaks scripts, but of the changed commands the manual of 0.1.0 showed only the `outcome` of `verify`, which stays. |

The client decodes messages into typed values, so `to_wire.rs` turns them back. Passing the raw messages on would have needed a second set of calls in the client. A test compares most commands with HTTP on a live replica.

`verify` has no `verdict`, because that is `settled` for a hold too. `status`, `rules show`, `floor show` and `backup` are reports that the command puts together, and keep their form. So does a failure, which is `{"error": …}` and not a `Problem`.

## Debian

debhelper was chosen over cargo-deb and bare `dpkg-deb`, neither of which was tried, because it writes the scripts for users and units, and finds the libraries. It packs a finished binary, since Debian 12's Rust is too old.

- Debian's default is to restart a service when it is upgraded. Four machines that upgrade together would stall the ledger, so the packages restart nothing.
- The archiver checks a new release by staying on the old one, so it is a second package with its own copy of the program.
- The state directories are made by `postinst` and are not in the packages, so no purge touches them.

The units are tested under real systemd in QEMU, because running their commands in a chroot would skip the system call filter and the read-only paths. Both units worked as they were.
**A wrong guess:** `dh_installsystemd --no-start` was expected to stop a service on removal still. The first run showed a replica that kept serving after `apt-get remove`, and units that were not reloaded after an upgrade. The packages now do both themselves.

## Containers

- An engine gives a container a new `/dev/shm` at each start, which loses the boot marker. A volume in memory is unmounted when its last user stops, so one for each replica would be no better. All seven share one.
- Process 1 gets no default action for a signal, so the image runs `tini`.
- `init` runs at every `up`. It creates nothing if any replica's volume holds a cluster, and refills an empty volume from the operator's copy.

What this says of engines is from general knowledge of Docker, and the harness imitates it. No engine has confirmed it.

## Cargo

One real `cargo install --locked --git file://… kestrel-cli` was run, with optimisation level 1, 16 codegen units and no LTO to save CPU time. It installed only `kestrel`, and that binary then passed the tests of the packages, the wheel and the containers.
Such an installation ignores `.cargo/config.toml`, and so lacks curve25519-dalek's AVX-512 back end, with which [a strict check](data-path.md) takes 29.8 µs and not 48.7. Kestrel's own verifier needs no such flag.

A second release build does not fit into CI, which only checks that Cargo resolves the package. A bare `--bin` was expected to list the programs, and builds them instead.
