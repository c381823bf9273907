//! What clients ask for: every kind of operation, on so few accounts and with so little money that
//! any change of order changes an outcome.

use kestrel_types::{
    AccountId, Admin, Amount, Balance, BusinessDate, Confirm, Currency, Digest, Hold, HoldId,
    Identity, KeyId, LastClose, LimitsChange, MemberId, MemberKey, Operation, Settlement,
    Timestamp, Transfer, Withdrawal,
};

use crate::rng::Rng;

/// The members at genesis are 1 to this, and the operator.
pub(crate) const MEMBERS: u64 = 3;
/// The accounts at genesis are 1 to this.
pub(crate) const GENESIS_ACCOUNTS: u64 = 9;
/// No account has a greater id.
pub(crate) const ACCOUNTS_MAX: u64 = 12;
/// The ids that members give their holds.
pub(crate) const HOLD_IDS: std::ops::RangeInclusive<u64> = 1..=3;
/// What each account holds at genesis.
pub(crate) const GENESIS_BALANCE: u64 = 100;
/// Every member has this key, and it is never revoked.
pub(crate) const LASTING_KEY: KeyId = KeyId(1);

pub(crate) fn owner(account: AccountId) -> MemberId {
    MemberId((account.0 - 1) % MEMBERS + 1)
}

pub(crate) fn key(member: MemberId, key: KeyId) -> MemberKey {
    MemberKey {
        identity: Identity { member, key },
        secret: [member.0 as u8 * 16 + key.0 as u8; 32],
        signer: None,
    }
}

/// A key that the operator may have added, and may have revoked since.
pub(crate) fn passing_key(rng: &mut Rng) -> KeyId {
    KeyId(rng.within(2..=3) as u32)
}

fn account(rng: &mut Rng) -> AccountId {
    AccountId(rng.within(1..=ACCOUNTS_MAX))
}

/// Bytes that hope to fool a checksum. In the middle of `length` zeros lies a multiple of the polynomial of
/// CRC32, so a sector with nothing else in it can be lost without changing any CRC around it.
fn hostile_bytes(length: usize) -> Vec<u8> {
    const MULTIPLE: &[u8] = b"M-=m\x08";
    let mut bytes = vec![0; length];
    bytes[length / 2 - 2..][..MULTIPLE.len()].copy_from_slice(MULTIPLE);
    bytes
}

/// A sound frame of the store with the tag zero, in 32 bytes of ASCII. A reader that looks for frames
/// among members' bytes, with a tag that they can guess, takes it for its own.
fn planted_frame() -> [u8; 32] {
    let frame = |filler: u8| {
        let tagged = [[0; 8].as_slice(), &[filler; 16]].concat();
        let sum = blake3::keyed_hash(&[0; blake3::KEY_LEN], &tagged);
        [&(tagged.len() as u32).to_le_bytes(), &sum.as_bytes()[..4], &tagged].concat()
    };
    let found = (0..128).map(frame).find(|it| it.is_ascii());
    found.and_then(|it| it.try_into().ok()).expect("one checksum in sixteen is ASCII")
}

/// Puts such a frame where the operation has room for a member's own bytes.
pub(crate) fn plant_frame(operation: &mut Operation) {
    match operation {
        Operation::Transfer(transfer) => {
            let text = String::from_utf8(planted_frame().into()).expect("it is ASCII");
            transfer.reference = Some(text.into());
        }
        Operation::Admin(admin) => match &mut **admin {
            Admin::AddKey { member, hash, .. } if member.0 > MEMBERS => hash.0 = planted_frame(),
            _ => {}
        },
        _ => {}
    }
}

fn reference(rng: &mut Rng) -> String {
    match rng.any() {
        number if number % 4 == 0 => number.to_string(),
        _ => String::from_utf8(hostile_bytes(64)).expect("they are ASCII"),
    }
}

pub(crate) fn transfer(member: MemberId, rng: &mut Rng) -> Transfer {
    let own = AccountId(member.0 + MEMBERS * rng.within(0..=ACCOUNTS_MAX / MEMBERS - 1));
    Transfer {
        from: if rng.chance(0.03) { account(rng) } else { own },
        to: account(rng),
        amount: Amount(rng.within(0..=60)),
        reference: rng.chance(0.1).then(|| reference(rng).into()),
    }
}

/// The accounts depend on the id alone, so that most confirmations match their hold.
fn held_transfer(member: MemberId, id: HoldId, rng: &mut Rng) -> Transfer {
    Transfer::new(AccountId(member.0), AccountId(id.0 + MEMBERS), Amount(rng.within(1..=30)))
}

fn admin(rng: &mut Rng) -> Admin {
    let (account, member) = (account(rng), MemberId(rng.within(1..=MEMBERS + 1)));
    let (amount, currency) = (Amount(rng.within(0..=200)), Currency::EUR);
    let id = passing_key(rng);
    match rng.within(0..=9) {
        0 => Admin::AddMember { member, name: "late joiner".into() },
        // No client is the late joiner's, so its key can be anything.
        1 if member.0 > MEMBERS => {
            let hash = Digest(hostile_bytes(32).try_into().expect("a hash has 32 bytes"));
            Admin::AddKey { member, key: id, hash }
        }
        1 => Admin::AddKey { member, key: id, hash: key(member, id).hash() },
        2 => Admin::RevokeKey { member, key: id },
        3 => Admin::OpenAccount { account, owner: owner(account), currency },
        4 if rng.chance(0.3) => {
            Admin::SetBlocked { account, debits: rng.chance(0.2), credits: rng.chance(0.2) }
        }
        4 => Admin::SetFrozen { account, frozen: rng.chance(0.2) },
        5 => Admin::CloseAccount { account },
        6 => Admin::SetOverdraft { account, limit: amount },
        7 => Admin::SetDebitCap { member, currency, cap: rng.chance(0.5).then_some(amount) },
        8 => Admin::IssueWithReference { account, amount, reference: reference(rng).into() },
        _ => Admin::Issue { account, amount },
    }
}

/// Turns most attempts to admit a member of the genesis into closes and settlements. `last` may be out of
/// date by the time that they arrive, so they race each other. `rng` must be their own.
pub(crate) fn close_or_settle(operation: &mut Operation, last: LastClose, rng: &mut Rng) {
    let Operation::Admin(admin) = operation else { return };
    if !matches!(**admin, Admin::AddMember { member, .. } if member.0 <= MEMBERS) || rng.chance(0.1)
    {
        return;
    }
    let date = last.date.unwrap_or(BusinessDate(0));
    **admin = if rng.chance(0.5) {
        Admin::CloseDay { date: BusinessDate(date.0 + rng.within(1..=2) as u32) }
    } else {
        let (member, amount) = (MemberId(rng.within(1..=MEMBERS)), Balance(rng.pick(&[-9, 9])));
        let (currency, reference) = (Currency::EUR, reference(rng).into());
        Admin::RecordSettlement {
            settlement: Settlement { member, currency, date, amount, reference },
        }
    };
}

/// Changes a member's limits, or frees what it has used of them.
fn limits_command(rng: &mut Rng) -> Admin {
    let member = MemberId(rng.within(1..=MEMBERS));
    match rng.within(0..=9) {
        0 => {
            let first = rng.within(0..=5);
            Admin::RetireClients { member, first, last: first + rng.within(0..=1) }
        }
        1 | 2 => Admin::ReleaseHolds { member, lasting_until: Timestamp(0) },
        _ => {
            let change = LimitsChange {
                ranges_max: Some(rng.within(2..=6) as u32),
                holds_max: Some(rng.within(0..=3) as u32),
                suspended: Some(rng.chance(0.2)),
                ..LimitsChange::default()
            };
            Admin::SetLimits { member, change }
        }
    }
}

/// Something that this member might ask for.
pub(crate) fn operation(member: MemberId, has_tight_limits: bool, rng: &mut Rng) -> Operation {
    if member == MemberId::OPERATOR && has_tight_limits && rng.chance(0.2) {
        return Operation::Admin(Box::new(limits_command(rng)));
    }
    if member == MemberId::OPERATOR || rng.chance(0.005) {
        return Operation::Admin(Box::new(admin(rng)));
    }
    let id = HoldId(rng.within(HOLD_IDS));
    match rng.within(0..=19) {
        0 | 1 => Operation::Linked((0..rng.within(0..=3)).map(|_| transfer(member, rng)).collect()),
        2 | 3 => {
            let (transfer, lifetime_ms) = (held_transfer(member, id, rng), rng.within(0..=1500));
            Operation::Hold(Box::new(Hold { id, transfer, lifetime_ms }))
        }
        4 => Operation::Confirm(Box::new(Confirm { id, transfer: held_transfer(member, id, rng) })),
        5 => Operation::Release(id),
        6 if rng.chance(0.2) => {
            let Transfer { from: account, reference, .. } = transfer(member, rng);
            let (amount, reference) = (Amount(rng.within(0..=5)), reference.unwrap_or_default());
            Operation::Withdraw(Box::new(Withdrawal { account, amount, reference }))
        }
        _ => Operation::Transfer(transfer(member, rng)),
    }
}
