"""The Debian packages, on an emulated machine that has its own kernel and systemd, and no network."""

import re
import shutil
from pathlib import Path

import pytest
from roots import REPOSITORY, new_root, provision, run

SERVICE = """[Unit]
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
Type=oneshot
User=root
WorkingDirectory=/root
ExecStart=bash operator.sh
StandardOutput=file:/dev/ttyS0
"""
# This kernel has NVMe and ext4 built in, so it needs neither its modules nor an initrd.
SYSTEM = """apt-get update
apt-get install --yes --no-install-recommends systemd-sysv udev dbus ca-certificates curl jq
cd /tmp
apt-get download $(apt-cache depends linux-image-cloud-amd64 | awk '/Depends/ { print $2 }')
dpkg-deb --fsys-tarfile linux-image-*.deb | tar -xO --wildcards './boot/vmlinuz-*' > /vmlinuz
echo 'APT::Get::Assume-Yes "true"; quiet "2"; Dpkg::Use-Pty "false";' > /etc/apt/apt.conf.d/yes
"""


@pytest.fixture(scope="module")
def packages(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """All the packages, and a later version of each in `later`."""
    out = tmp_path_factory.mktemp("packages")
    for revision, directory in ("", out), ("2", out / "later"):
        settings = f"DEB_REVISION={revision}", "DPKG_DEB_COMPRESSOR_TYPE=gzip", "DPKG_DEB_COMPRESSOR_LEVEL=1"
        run("env", *settings, REPOSITORY / "deploy/build-debs", directory)
    return out


def test_lintian_finds_no_error(packages: Path) -> None:
    run("lintian", "--fail-on", "error", *packages.glob("*.deb"))


def test_an_operator_installs_runs_upgrades_and_purges_them(packages: Path, tmp_path: Path) -> None:
    root, disk = new_root(tmp_path / "root"), tmp_path / "disk"
    provision(root, SYSTEM)
    shutil.copytree(packages, root / "root", dirs_exist_ok=True)
    shutil.copy(Path(__file__).with_name("operator.sh"), root / "root")
    for page in "deployment", "archive", "connector":
        blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / f"docs/{page}.md").read_text(), re.DOTALL)
        [steps] = [block for block in blocks if "apt-get install" in block]
        (root / f"root/{page}.sh").write_text(steps.replace("replica-N", "clearing/replica-0"))
    (root / "etc/systemd/system/operator.service").write_text(SERVICE)
    run("mke2fs", "-t", "ext4", "-d", root, disk, "8G")

    console = run(
        *"qemu-system-x86_64 -accel tcg -cpu Haswell -smp 2 -m 2G -nodefaults -display none -no-reboot".split(),
        *("-drive", f"file={disk},format=raw,if=none,id=disk,cache=unsafe", "-device", "nvme,drive=disk,serial=1"),
        *("-serial", "stdio", "-kernel", root / "vmlinuz", "-append"),
        "root=/dev/nvme0n1 rootwait rw console=ttyS0 quiet panic=-1 no_timer_check systemd.unit=operator.service",
        # This only ends a machine that hangs. Emulated, the script takes most of a quarter of an hour.
        timeout_s=1800,
    )
    print(console)
    assert "ALL CHECKS PASSED" in console.splitlines()
