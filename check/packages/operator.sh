# What test_debian.py does on its machine. deployment.sh, archive.sh and connector.sh are the manual's steps, word for word.
PS4='+ $SECONDS s: '
set -eEuxo pipefail
trap 'journalctl --no-pager --lines 60 --unit kestrel --unit kestrel-archive --unit kestrel-connect' ERR
export KESTREL_PROFILE=$PWD/clearing/cluster.toml DEBIAN_FRONTEND=noninteractive SYSTEMD_PAGER=
systemctl start dbus

eventually() {
    local deadline=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < deadline))
        sleep 1
    done
}
property() { systemctl show --value --property "$2" "$1"; }
has_logged() { [[ $(journalctl "_SYSTEMD_INVOCATION_ID=$(property kestrel InvocationID)") == *"$1"* ]]; }
pay_up_to() {
    kestrel transfer --from 101 --to 201 --amount 1 --deadline-ms 120000
    [ "$(kestrel balance 201 --json --deadline-ms 120000 | jq -r .account.balance)" = "$1" ]
}
has_archived() {
    [ "$(kestrel archive statement 201 --from /srv/kestrel-archive/a/archive --json | jq -r .closing_balance)" = "$1" ]
}
hub() {
    setpriv --reuid hub --regid hub --init-groups sh -c \
        'curl --silent --show-error --fail --oauth2-bearer "$(cat /etc/kestrel-connect.token)" "$@"' hub "$@"
}
files() {
    find /var/lib/kestrel /var/lib/kestrel-archive /srv/kestrel-archive /etc/kestrel-archive.env \
        /var/lib/kestrel-connect /etc/kestrel-connect.token \
        -printf '%p %u %m %s %T@\n' | sort
}

: A replica settles a signed payment, as its own user and under the filters of its unit.
printf 'account,member,balance\n101,1,1000\n201,2,0\n' >accounts.csv
dpkg-deb --extract kestrel_*.deb desk
desk/usr/bin/kestrel init --dir clearing --genesis accounts.csv --total EUR=1000 --replicas 1
source deployment.sh
kestrel bootstrap --dir clearing
pay_up_to 1
kestrel status --config /var/lib/kestrel/replica.toml
pid=$(property kestrel MainPID)
[ "$(stat -c %U "/proc/$pid")" = kestrel ]
grep -P '^Seccomp:\t2' "/proc/$pid/status"
[ "$(stat -c %a /var/lib/kestrel)" = 700 ]

: The archiver stores it.
cp clearing/cluster.toml clearing/keys/archiver.key .
source archive.sh
eventually has_archived 1
[ -z "$(systemd-analyze verify kestrel.service kestrel-archive.service 2>&1)" ]

: A hub in the group of the connector reaches it, and cannot read its key.
useradd hub
cp clearing/keys/member-1.key member.key
source connector.sh
eventually hub http://127.0.0.1:7380/readyz
[[ $(hub 'http://127.0.0.1:7380/v1/statement?account=101') == *'>9.99<'* ]]
grep -P '^Seccomp:\t2' "/proc/$(property kestrel-connect MainPID)/status"
[ -z "$(systemd-analyze verify kestrel-connect.service 2>&1)" ]
setpriv --reuid hub --regid hub --init-groups test ! -r /var/lib/kestrel-connect/member.key

: The udev rule gives the replica a device. This machine has no VMClock, so another device stands in for one.
sed 's/vmclock\[0-9\]\*/full/' /lib/udev/rules.d/60-kestrel-vmclock.rules >/etc/udev/rules.d/60-stand-in.rules
udevadm control --reload
udevadm trigger --settle /dev/full
[ "$(stat -c '%G %a' /dev/full)" = "kestrel 440" ]

: An upgrade restarts nothing, and leaves the archiver on its release.
apt-get install ./later/kestrel_*.deb
[ "$(property kestrel MainPID)" = "$pid" ]
[ "$(property kestrel UnitFileState) $(property kestrel NeedDaemonReload)" = "enabled no" ]
[ "$(readlink "/proc/$(property kestrel-archive MainPID)/exe")" = /usr/bin/kestrel-archiver ]

: The boot marker outlives a restart and a crash, and systemd starts a crashed replica again.
systemctl restart kestrel
pay_up_to 2
eventually has_logged "trusted: its witness"
systemctl kill --signal KILL kestrel kestrel-connect
payment='"id": "3", "amount": "0.01", "currency": "EUR", "debtor": {"account": "101"}, "creditor": {"account": "201"}'
eventually hub http://127.0.0.1:7380/v1/messages --data "{\"type\": \"transfer\", \"instructed\": \"$(date -Is)\", $payment}"
[ "$(kestrel balance 201 --json --deadline-ms 120000 | jq -r .account.balance)" = 3 ]
eventually has_logged "trusted: its witness"

: Removing the packages stops the services. Neither that nor a purge touches a key or the ledger.
apt-get remove kestrel kestrel-archiver kestrel-connect
[ "$(property kestrel ActiveState) $(property kestrel-archive ActiveState)" = "inactive inactive" ]
[ "$(property kestrel-connect ActiveState)" = inactive ]
files >before
apt-get purge kestrel kestrel-archiver kestrel-connect
files | diff before -
apt-get install ./later/*.deb
[ "$(property kestrel ActiveState) $(property kestrel UnitFileState)" = "inactive disabled" ]
systemctl start kestrel
pay_up_to 4
systemctl start kestrel-archive
eventually has_archived 4

echo ALL CHECKS PASSED
