//! Computes `s B - h A` from tables, by the signed multi-comb method (Hamburg, "Fast and compact
//! elliptic-curve cryptography").
//!
//! An odd scalar is a sum of ±2^i, with one term for each i below 264. Write those signs in 24 *rows* of 11
//! *columns*. Row r stands for the *tooth* 2^(11 r) P, so a column is a sum of ± each tooth. A table holds
//! those sums, for a block of rows at a time. It holds only the half in which the block's last tooth is
//! positive, since the others are their negatives. The result is the sum of the columns, with a doubling
//! between each two. `B` and `A` share those doublings.

use std::sync::Arc;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use crate::{
    Signed,
    curve::{self, Point},
    field::{Entry, Field, LANES_MAX, portable::Portable, prefetch},
};

const ROWS: usize = 24;
const COLUMNS: usize = 11;
/// A key has four blocks of six rows, and so 128 entries.
const KEY_TEETH: usize = 6;
/// The base point has two blocks, of 2,048 entries each.
const BASE_TEETH: usize = 12;
const BASE_BLOCKS: usize = ROWS / BASE_TEETH;
/// Those six blocks each add one entry for each column.
const BLOCKS: usize = BASE_BLOCKS + ROWS / KEY_TEETH;
/// A key's table is seldom in the processor's caches, so its entries are fetched this many additions early.
const STEPS_AHEAD: usize = 6;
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
        let n =
            [low >> 1 | high << 127, high >> 1, 1 << (ROWS * COLUMNS - 257)].map(u128::to_le_bytes);
        let mut rows = [0; ROWS];
        // Eight rows fill whole bytes.
        for (rows, first) in rows.chunks_mut(8).zip((0..).step_by(COLUMNS)) {
            let bits = u128::from_le_bytes(n.as_flattened()[first..].as_chunks().0[0]);
            for (nth, row) in rows.iter_mut().enumerate() {
                *row = (bits >> (nth * COLUMNS)) as u32 & ((1 << COLUMNS) - 1);
            }
        }
        Self(rows)
    }

    /// Bit n of each says whether the sign in row n is positive. The spare ones make it a whole vector.
    #[inline(always)]
    fn columns(&self) -> [u32; 16] {
        let mut columns = [0; 16];
        for signs in self.0.iter().rev() {
            for (nth, column) in (0u32..16).zip(&mut columns) {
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
    pub(crate) fn new(table: &'a Table, signed: &Signed<'_>, hash: &[u8; 64]) -> Option<Self> {
        let s = signed.signature.s_bytes();
        // The order is just over 2^252, so the first test settles nearly every honest signature.
        let is_reduced = s[31] < 0x10 || signed.s().is_some();
        (is_reduced && *signed.signature.r_bytes() != NEUTRAL).then(|| Self {
            table,
            h: Signs::new(Scalar::from_bytes_mod_order_wide(hash).as_bytes()),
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
    /// Has a lane add the sum of the teeth of a table's `nth` block, with their signs in this column.
    #[inline(always)]
    fn choose<const TEETH: usize>(
        &mut self,
        lane: usize,
        (table, nth): (&'a Table, usize),
        column: u32,
    ) {
        let (block, signs) = (&table[nth << (TEETH - 1)..], column >> (nth * TEETH));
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

/// The additions of one group of equations, in order: those of the highest column first.
type Plan<'a> = [Step<'a>; COLUMNS * BLOCKS];

/// Each equation takes `spread` lanes, which share its blocks. An idle lane computes some multiple of the base
/// point, which nobody reads.
#[inline(always)]
fn fill_plan<'a>(plan: &mut Plan<'a>, base: &'a Table, group: &[Equation<'a>], spread: usize) {
    plan.iter_mut().for_each(|step| step.negative = 0);
    let places: [_; BLOCKS] = std::array::from_fn(|block| (block / spread, block % spread));
    for (nth, Equation { table, h, s }) in group.iter().enumerate() {
        let (h, s) = (h.columns(), s.columns());
        for (column, steps) in (0..COLUMNS).rev().zip(plan.chunks_exact_mut(BLOCKS / spread)) {
            for (block, (step, lane)) in places.into_iter().enumerate() {
                let (step, lane) = (&mut steps[step], nth * spread + lane);
                match block.checked_sub(BASE_BLOCKS) {
                    None => step.choose::<BASE_TEETH>(lane, (base, block), s[column]),
                    // Inverting every sign negates `h`.
                    Some(block) => step.choose::<KEY_TEETH>(lane, (table, block), !h[column]),
                }
            }
        }
    }
}

/// The encoding of each equation's `s B - h A`.
#[inline(always)]
pub(crate) fn solve<F: Field>(f: F, base: &Table, equations: &[Equation<'_>]) -> Vec<[u8; 32]> {
    // Where lanes would be idle, an equation takes several. A lone signature then takes a third of the time.
    let spread = [6, 3, 2].into_iter().find(|it| it * equations.len() <= F::LANES).unwrap_or(1);
    let steps_per_column = BLOCKS / spread;
    let mut points = Vec::with_capacity(equations.len().div_ceil(F::LANES));
    let mut plans = [[Step { entries: [&base[0]; LANES_MAX], negative: 0 }; COLUMNS * BLOCKS]; 2];
    let [mut plan, mut next] = plans.each_mut();
    let mut groups = equations.chunks(F::LANES);
    fill_plan(plan, base, groups.next().unwrap_or_default(), spread);
    plan[..STEPS_AHEAD].iter().for_each(Step::prefetch::<F>);
    for following in groups.chain([&[][..]]) {
        fill_plan(next, base, following, 1);
        let mut sum = Point::neutral(f);
        for (column, steps) in plan.chunks_exact(steps_per_column).take(COLUMNS).enumerate() {
            if column > 0 {
                sum = sum.double(f);
            }
            for (step, later) in steps.iter().zip(column * steps_per_column + STEPS_AHEAD..) {
                plan.get(later).unwrap_or_else(|| &next[later - plan.len()]).prefetch::<F>();
                sum = sum.add_entry(f, f.gather(&step.entries), step.negative);
            }
        }
        points.push(sum);
        std::mem::swap(&mut plan, &mut next);
    }
    if spread > 1 {
        return add_lanes(&points[0].unpack(f)[..equations.len() * spread], spread);
    }
    let mut encoded = curve::encode_all(f, &points);
    encoded.truncate(equations.len());
    encoded
}

fn add_lanes(lanes: &[Point<Portable>], spread: usize) -> Vec<[u8; 32]> {
    let add =
        |sum: Point<Portable>, next: Point<Portable>| sum.add(Portable, &next.addend(Portable), 0);
    let sums = lanes.chunks(spread).filter_map(|parts| parts.iter().copied().reduce(add));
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
    table(f, ED25519_BASEPOINT_COMPRESSED.as_bytes(), BASE_TEETH)
        .expect("the base point is on the curve")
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
