//! What a holder of the cluster's secret can do to a snapshot, for tests of those who must notice.

use kestrel_ledger::{Checkpoint, Ledger, Options, Restore};
use kestrel_types::{Account, AccountStatus, Balance, Currency, MemberId, codec};

use crate::digest::{account, tag};

/// More tags than they have bits are linearly dependent.
const CANDIDATES: usize = 257;

type Row = (i64, MemberId, i64, Option<(Currency, AccountStatus, i64, i64)>);

/// The final state of a ledger with one chunk of accounts, in which some of the last 257 have more money.
/// Its header and all its sums are the same.
pub fn forge(ledger: &mut Ledger) -> Checkpoint {
    let (checkpoint, header) = (ledger.checkpoint(), *ledger.final_header());
    let manifest = checkpoint.manifest();
    let secret = *codec::encode(manifest).first_chunk().expect("a manifest begins with the secret");
    let accounts = Vec::from_iter(ledger.final_state().accounts(0));
    let first = accounts.len() - CANDIDATES;
    let raised = cancelling((first..accounts.len()).map(|slot| {
        let richer = Account { balance: Balance(accounts[slot].balance.0 + 1), ..accounts[slot] };
        let [old, new] =
            [accounts[slot], richer].map(|it| tag(&secret, 0, &account(&it), slot as u32));
        xor(old, new)
    }));

    let (chunk, mut forged) = (checkpoint.chunk(0), Vec::new());
    let mut rest = &chunk[..];
    for slot in 0..accounts.len() {
        let mut row: Row;
        (row, rest) = codec::decode_prefix(rest).expect("the first chunk holds the accounts");
        row.2 += i64::from(slot >= first && raised[slot - first]);
        codec::encode_into(&row, &mut forged);
    }
    let mut restore =
        Restore::new(header, manifest.clone(), Options::default()).expect("it matches");
    restore.add(0, &forged).expect("the sum is the same");
    restore
        .add_many(1..manifest.chunks(), |it| Some(checkpoint.chunk(it)))
        .expect("they are sound");
    restore.finish().expect("it is whole").checkpoint()
}

/// Finds some of `changes` whose XOR is zero, by Gaussian elimination.
fn cancelling(changes: impl Iterator<Item = [u8; 32]>) -> [bool; CANDIDATES] {
    let mut basis = vec![None; 256];
    for (nth, mut change) in changes.enumerate() {
        let mut chosen = std::array::from_fn(|at| at == nth);
        loop {
            let Some(bit) = (0..256).find(|bit| change[bit / 8] >> (bit % 8) & 1 == 1) else {
                return chosen;
            };
            let Some((other, others)) = basis[bit] else {
                basis[bit] = Some((change, chosen));
                break;
            };
            (change, chosen) = (xor(change, other), xor(chosen, others));
        }
    }
    unreachable!("257 vectors of 256 bits are dependent")
}

fn xor<T: Copy + std::ops::BitXor<Output = T>, const N: usize>(
    one: [T; N],
    other: [T; N],
) -> [T; N] {
    std::array::from_fn(|at| one[at] ^ other[at])
}
