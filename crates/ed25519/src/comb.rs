//! Computes `s B - h A` from tables, by the signed multi-comb method (Hamburg, "Fast and compact
//! elliptic-curve cryptography").
//!
//! An odd scalar is a sum of ±2^i, with one term for each i below 264. Write those signs in 12 *rows* of 22
//! *columns*. Row r stands for the *tooth* 2^(22 r) P, so a column is a sum of ± each tooth. A table holds
//! those sums, for a block of rows at a time. It holds only the half in which the block's last tooth is
//! positive, since the others are their negatives. The result is the sum of the columns, with a doubling
//! between each two. `B` and `A` share those doublings.

use std::sync::Arc;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use crate::{
    Signed,
    curve::{self, Point},
    field::{Entry, Field, LANES_MAX, portable::Portable, prefetch},
};

const ROWS: usize = 12;
const COLUMNS: usize = 22;
/// A key has two blocks of six rows, and so 64 entries. The base point has one block, of 2,048 entries.
const KEY_TEETH: usize = 6;
/// Those three blocks each add one entry for each column.
const BLOCKS: usize = 3;
/// A key's table is seldom in the processor's caches, so its entries are fetched this many columns early.
const COLUMNS_AHEAD: usize = 4;
/// The order of the base point, least significant half first.
const ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];
/// The encoding of the neutral point.
const NEUTRAL: [u8; 32] = {
    let mut bytes = [0; 32];
    bytes[0] = 1;
    bytes
};

/// The entries of each block in turn. Bit n of an entry's index says whether the block's nth tooth is positive.
pub(crate) type Table = [Entry];

/// A scalar's rows. Bit n of each says whether the sign in column n is positive.
#[derive(Clone, Copy)]
pub(crate) struct Signs([u32; ROWS]);

impl Signs {
    /// Those of a scalar below 2^253. An even one is made odd by adding the order.
    pub(crate) fn new(scalar: &[u8; 32]) -> Self {
        let [low, high] = [0, 1].map(|nth| u128::from_le_bytes(scalar.as_chunks().0[nth]));
        let added = ORDER.map(|half| half * (!low & 1));
        let (low, carry) = low.overflowing_add(added[0]);
        let high = high + added[1] + u128::from(carry);
        // With bits b, the sum of (2 b - 1) 2^i is 2 n - (2^264 - 1). That is k for n = (k - 1) / 2 + 2^263.
        let n = [low >> 1 | high << 127, high >> 1, 1 << (ROWS * COLUMNS - 257)];
        Self(std::array::from_fn(|row| {
            let (word, bit) = (row * COLUMNS / 128, row * COLUMNS % 128);
            (n[word] >> bit | n[word + 1] << 1 << (127 - bit)) as u32 & ((1 << COLUMNS) - 1)
        }))
    }

    /// Bit n of each says whether the sign in row n is positive. The spare ones make it two whole vectors.
    #[inline(always)]
    fn columns(&self) -> [u32; 32] {
        let mut columns = [0; 32];
        for signs in self.0.iter().rev() {
            for (nth, column) in (0u32..32).zip(&mut columns) {
                *column = *column << 1 | signs >> nth & 1;
            }
        }
        columns
    }
}

/// A signature whose `R` must be `s B - h A`.
pub(crate) struct Equation<'a> {
    /// That of `A`.
    pub(crate) table: &'a Table,
    pub(crate) h: Signs,
    pub(crate) s: Signs,
}

impl<'a> Equation<'a> {
    /// `None` if the strict rule rejects the signature whatever the equation says. The only point of small order
    /// that the equation can give is the neutral one.
    pub(crate) fn new(table: &'a Table, signed: &Signed<'_>) -> Option<Self> {
        let s = signed.signature.s_bytes();
        // The order is just over 2^252, so the first test settles nearly every honest signature.
        let is_reduced = s[31] < 0x10 || signed.s().is_some();
        (is_reduced && *signed.signature.r_bytes() != NEUTRAL).then(|| Self {
            table,
            h: Signs::new(signed.h().as_bytes()),
            s: Signs::new(s),
        })
    }
}

/// One addition in each lane.
#[derive(Clone, Copy)]
struct Step<'a> {
    entries: [&'a Entry; LANES_MAX],
    negative: u8,
}

impl<'a> Step<'a> {
    /// Has a lane add the sum of a block's teeth, with the signs in the low bits of `signs`.
    #[inline(always)]
    fn choose<const TEETH: usize>(&mut self, lane: usize, block: &'a [Entry], signs: u32) {
        let is_negative = !signs >> (TEETH - 1) & 1;
        let index = (signs ^ is_negative.wrapping_neg()) & ((1 << (TEETH - 1)) - 1);
        self.entries[lane] = &block[index as usize];
        self.negative |= (is_negative as u8) << lane;
    }

    #[inline(always)]
    fn prefetch<F: Field>(&self) {
        self.entries[..F::LANES].iter().for_each(|entry| prefetch(entry));
    }
}

/// The encoding of each equation's `s B - h A`.
#[inline(always)]
pub(crate) fn solve<F: Field>(f: F, base: &Table, equations: &[Equation<'_>]) -> Vec<[u8; 32]> {
    // Where lanes would be idle, each block gets one of its own. That halves the work for a lone signature.
    let is_spread = equations.len() * BLOCKS <= F::LANES;
    let steps_per_column = if is_spread { 1 } else { BLOCKS };
    let mut points = Vec::with_capacity(equations.len().div_ceil(F::LANES));
    for group in equations.chunks(F::LANES) {
        // An idle lane computes some multiple of the base point, which nobody reads.
        let mut plan = [[Step { entries: [&base[0]; LANES_MAX], negative: 0 }; BLOCKS]; COLUMNS];
        for (nth, Equation { table, h, s }) in group.iter().enumerate() {
            let (low, high) = table.split_at(1 << (KEY_TEETH - 1));
            let (h, s) = (h.columns(), s.columns());
            let (steps, lanes) = match is_spread {
                true => ([0; BLOCKS], [0, 1, 2].map(|block| BLOCKS * nth + block)),
                false => ([0, 1, 2], [nth; BLOCKS]),
            };
            for (column, planned) in plan.iter_mut().enumerate() {
                planned[steps[0]].choose::<ROWS>(lanes[0], base, s[column]);
                // Inverting every sign negates `h`.
                planned[steps[1]].choose::<KEY_TEETH>(lanes[1], low, !h[column]);
                planned[steps[2]].choose::<KEY_TEETH>(lanes[2], high, !h[column] >> KEY_TEETH);
            }
        }
        plan[COLUMNS - COLUMNS_AHEAD..].iter().flatten().for_each(Step::prefetch::<F>);
        let mut sum = Point::neutral(f);
        for (column, steps) in plan.iter().enumerate().rev() {
            let later = &plan[column.saturating_sub(COLUMNS_AHEAD)];
            for nth in 0..steps_per_column {
                later[nth].prefetch::<F>();
                sum = sum.add_entry(f, f.gather(&steps[nth].entries), steps[nth].negative);
            }
            if column > 0 {
                sum = sum.double(f);
            }
        }
        points.push(sum);
    }
    if let (true, [point]) = (is_spread, &points[..]) {
        return add_blocks(&point.unpack(f)[..equations.len() * BLOCKS]);
    }
    let mut encoded = curve::encode_all(f, &points);
    encoded.truncate(equations.len());
    encoded
}

fn add_blocks(lanes: &[Point<Portable>]) -> Vec<[u8; 32]> {
    let add =
        |sum: Point<Portable>, next: Point<Portable>| sum.add(Portable, &next.addend(Portable), 0);
    let sums = lanes.chunks(BLOCKS).filter_map(|blocks| blocks.iter().copied().reduce(add));
    curve::encode_all(Portable, &Vec::from_iter(sums))
}

/// `None` unless the key is the canonical encoding of a point of prime order, which [`Signs::new`] relies on.
#[inline(always)]
pub(crate) fn key_table<F: Field>(f: F, base: &Table, key: &[u8; 32]) -> Option<Arc<Table>> {
    let table = table(f, key, KEY_TEETH)?;
    // Zero is even, so this multiplies the key by the order itself.
    let order = Signs::new(&[0; 32]);
    let multiple = solve(f, base, &[Equation { table: &table, h: order, s: order }]);
    (multiple == [NEUTRAL] && *key != NEUTRAL).then_some(table)
}

pub(crate) fn base_table<F: Field>(f: F) -> Arc<Table> {
    table(f, ED25519_BASEPOINT_COMPRESSED.as_bytes(), ROWS).expect("the base point is on the curve")
}

#[inline(always)]
fn table<F: Field>(f: F, point: &[u8; 32], block_teeth: usize) -> Option<Arc<Table>> {
    let mut teeth = vec![Point::new(f, curve::decode(point)?)];
    for row in 1..ROWS {
        let mut tooth = teeth[row - 1];
        for _ in 0..COLUMNS {
            tooth = tooth.double(f);
        }
        teeth.push(tooth);
    }
    let mut sums = Vec::new();
    for block in teeth.chunks(block_teeth) {
        let first = sums.len();
        sums.push(block[block_teeth - 1]);
        for (nth, tooth) in block[..block_teeth - 1].iter().enumerate() {
            // The low bits of an entry's index are its lane. Each higher bit doubles the block's sums.
            let (tooth, middle, is_in_lane) = (tooth.addend(f), sums.len(), 1 << nth < F::LANES);
            if !is_in_lane {
                sums.extend_from_within(first..);
            }
            let negative = if is_in_lane { [0x55, 0x33, 0x0f][nth] } else { 0xff };
            for (position, sum) in sums.iter_mut().enumerate().skip(first) {
                *sum = sum.add(f, &tooth, if position < middle { negative } else { 0 });
            }
        }
    }
    Some(curve::entries(f, &sums).into())
}
