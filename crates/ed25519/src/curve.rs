//! Points of edwards25519, one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They are complete, so `z` is never zero.

use crate::field::{
    Entry, Field, LANES_MAX, Limbs,
    portable::{Portable, from_bytes, to_bytes},
};

/// The curve's constant, -121665 / 121666.
const D: Limbs =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
/// A square root of -1.
const I: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The point (x / z, y / z), where x y = z t.
#[derive(Clone, Copy)]
pub(crate) struct Point<F: Field> {
    x: F::Term,
    y: F::Term,
    z: F::Term,
    t: F::Term,
}

/// A point that is ready to be added: y + x, y - x and 2 d t, each to be divided by 2 z.
#[derive(Clone, Copy)]
pub(crate) struct Addend<F: Field> {
    parts: [F::Factor; 3],
    twice_z: F::Factor,
}

impl<F: Field> Point<F> {
    #[inline(always)]
    pub(crate) fn new(f: F, [x, y]: [Limbs; 2]) -> Self {
        let (x, y) = (f.splat(x), f.splat(y));
        Self { x: f.term(x), y: f.term(y), z: f.term(f.small(1)), t: f.mul(x, y) }
    }

    #[inline(always)]
    pub(crate) fn neutral(f: F) -> Self {
        let (zero, one) = (f.term(f.small(0)), f.term(f.small(1)));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// The point in each lane.
    #[inline(always)]
    pub(crate) fn unpack(&self, f: F) -> [Point<Portable>; LANES_MAX] {
        let coordinates = [f.unpack(self.x), f.unpack(self.y), f.unpack(self.z), f.unpack(self.t)];
        std::array::from_fn(|lane| {
            let [x, y, z, t] =
                coordinates.each_ref().map(|it| Portable.term(Portable.splat(it[lane])));
            Point { x, y, z, t }
        })
    }

    #[inline(always)]
    pub(crate) fn addend(&self, f: F) -> Addend<F> {
        let t2d = f.product(f.add(self.t, self.t), f.splat(D));
        let parts = [f.add(self.y, self.x), f.sub(self.y, self.x), t2d];
        Addend { parts, twice_z: f.add(self.z, self.z) }
    }

    /// Adds `other`, or subtracts it in the lanes whose bits are set in `negative`.
    #[inline(always)]
    pub(crate) fn add(&self, f: F, other: &Addend<F>, negative: u8) -> Self {
        Self { z: f.mul(f.factor(self.z), other.twice_z), ..*self }.add_entry(
            f,
            other.parts,
            negative,
        )
    }

    /// Likewise, for the parts of an addend that have been divided already.
    #[inline(always)]
    pub(crate) fn add_entry(&self, f: F, [plus, minus, t2d]: [F::Factor; 3], negative: u8) -> Self {
        // Negating a point negates its x and its t. The one exchanges these two, and the other negates `c`.
        let (plus, minus) = f.swap(negative, plus, minus);
        let a = f.mul(f.sub(self.y, self.x), minus);
        let b = f.mul(f.add(self.y, self.x), plus);
        let c = f.mul(f.factor(self.t), t2d);
        let (difference, sum) = f.swap(negative, f.sub(self.z, c), f.add(self.z, c));
        Self::of_fractions(f, (f.sub(b, a), sum), (f.add(b, a), difference))
    }

    #[inline(always)]
    pub(crate) fn double(&self, f: F) -> Self {
        let (x, y) = (f.factor(self.x), f.factor(self.y));
        let (xx, yy, xy, zz) = (f.square(x), f.square(y), f.mul(x, y), f.square(f.factor(self.z)));
        let g = f.sub(yy, xx);
        let rest = f.sub(f.term(f.add(zz, zz)), f.term(g));
        Self::of_fractions(f, (f.add(xy, xy), g), (f.add(yy, xx), rest))
    }

    /// The point (x / under_x, y / under_y).
    #[inline(always)]
    fn of_fractions(
        f: F,
        (x, under_x): (F::Factor, F::Factor),
        (y, under_y): (F::Factor, F::Factor),
    ) -> Self {
        Self {
            x: f.mul(x, under_y),
            y: f.mul(y, under_x),
            t: f.mul(x, y),
            z: f.mul(under_x, under_y),
        }
    }
}

/// The inverse of each point's z, for the price of one inversion (Montgomery's trick).
#[inline(always)]
fn invert_zs<F: Field>(f: F, points: &[Point<F>]) -> Vec<F::Factor> {
    let (mut product, mut out) = (f.small(1), Vec::with_capacity(points.len()));
    for point in points {
        out.push(product);
        product = f.product(product, f.factor(point.z));
    }
    let mut inverse = f.invert(product);
    for (point, slot) in points.iter().zip(&mut out).rev() {
        *slot = f.product(inverse, *slot);
        inverse = f.product(inverse, f.factor(point.z));
    }
    out
}

/// The canonical encoding of the point in each lane, in order.
#[inline(always)]
pub(crate) fn encode_all<F: Field>(f: F, points: &[Point<F>]) -> Vec<[u8; 32]> {
    let mut out = Vec::with_capacity(points.len() * F::LANES);
    for (point, over_z) in points.iter().zip(invert_zs(f, points)) {
        let xs = f.unpack(f.mul(f.factor(point.x), over_z));
        let ys = f.unpack(f.mul(f.factor(point.y), over_z));
        out.extend((0..F::LANES).map(|lane| encode([xs[lane], ys[lane]])));
    }
    out
}

/// What [`Point::add_entry`] takes for the point in each lane, in order.
#[inline(always)]
pub(crate) fn entries<F: Field>(f: F, points: &[Point<F>]) -> Vec<Entry> {
    /// (p + 1) / 2, which is 2^254 - 9.
    const HALF: Limbs = [(1 << 51) - 9, (1 << 51) - 1, (1 << 51) - 1, (1 << 51) - 1, (1 << 50) - 1];
    let mut out = vec![Entry::new([[0; 5]; 3]); points.len() * F::LANES];
    for ((point, over_z), lanes) in
        points.iter().zip(invert_zs(f, points)).zip(out.chunks_mut(F::LANES))
    {
        let scale = f.product(over_z, f.splat(HALF));
        for (nth, part) in point.addend(f).parts.into_iter().enumerate() {
            for (entry, limbs) in lanes.iter_mut().zip(f.unpack(f.mul(part, scale))) {
                entry.0[nth] = limbs;
            }
        }
    }
    out
}

fn encode([x, y]: [Limbs; 2]) -> [u8; 32] {
    let mut bytes = to_bytes(y);
    bytes[31] |= to_bytes(x)[0] << 7;
    bytes
}

/// The x and y of the point whose canonical encoding this is (RFC 8032, section 5.1.3).
pub(crate) fn decode(bytes: &[u8; 32]) -> Option<[Limbs; 2]> {
    let (f, y) = (Portable, from_bytes(*bytes));
    let (yy, one) = (f.square(f.splat(y)), f.term(f.small(1)));
    let (u, v) = (f.sub(yy, one), f.add(f.mul(f.factor(yy), f.splat(D)), one));
    // If u / v has a square root, this is one of them but for a fourth root of unity.
    let first = f.mul(u, f.pow_p58(f.product(u, v)));
    let mut candidates =
        std::iter::successors(Some(first), |x| Some(f.mul(f.factor(*x), f.splat(I)))).take(4);
    let x = candidates.find(|x| {
        let vxx = f.square_and_mul(f.factor(*x), 1, v);
        to_bytes(f.term(vxx).0) == to_bytes(f.term(u).0) && encode([x.0, y]) == *bytes
    })?;
    Some([x.0, y])
}
