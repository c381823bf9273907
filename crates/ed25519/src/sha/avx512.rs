//! SHA-256 in sixteen lanes and SHA-512 in eight (FIPS 180-4), on AVX-512.

use std::{arch::x86_64::*, mem::transmute};

use sha2::{Digest, Sha256};

/// SHA-512's first state. SHA-256 has the high half of each word.
#[rustfmt::skip]
const INITIAL: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// SHA-512's round constants. SHA-256 has the high halves of the first 64.
#[rustfmt::skip]
const CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// With so few messages left, the library finishes them sooner.
const STRAGGLERS_MAX: u32 = 2;

/// Defines a compression function. Each triple is the rotations, or the last shift, of one of the standard's sums.
macro_rules! compression {
    ($name:ident, $rounds:literal, $add:ident, $rotate:ident, $shift:ident, $splat:expr,
     $sum0:tt, $sum1:tt, $sigma0:tt, $sigma1:tt) => {
        #[target_feature(enable = "avx512f")]
        fn $name(state: &mut [__m512i; 8], mut words: [__m512i; 16]) {
            let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
            for (pass, constants) in CONSTANTS[..$rounds].as_chunks::<16>().0.iter().enumerate() {
                if pass > 0 {
                    each_word!(i, {
                        let sigma0 = mixed!(words[(i + 1) % 16], $rotate, $shift, $sigma0);
                        let sigma1 = mixed!(words[(i + 14) % 16], $rotate, $shift, $sigma1);
                        words[i] = $add($add(words[i], sigma0), $add(words[(i + 9) % 16], sigma1));
                    });
                }
                each_word!(i, {
                    let choice = _mm512_ternarylogic_epi64::<0xca>(e, f, g);
                    let majority = _mm512_ternarylogic_epi64::<0xe8>(a, b, c);
                    let fed = $add($add(h, words[i]), $splat(constants[i]));
                    let first = $add($add(fed, choice), mixed!(e, $rotate, $rotate, $sum1));
                    let second = $add(majority, mixed!(a, $rotate, $rotate, $sum0));
                    [a, b, c, d, e, f, g, h] =
                        [$add(first, second), a, b, c, $add(d, first), e, f, g];
                });
            }
            for (word, added) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
                *word = $add(*word, added);
            }
        }
    };
}

/// A loop that is surely unrolled, so that the words stay in registers.
macro_rules! each_word {
    ($index:ident, $body:block) => { each_word!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}

/// The XOR of three rotations or shifts of a word.
macro_rules! mixed {
    ($word:expr, $rotate:ident, $last:ident, [$first:literal, $second:literal, $third:literal]) => {
        _mm512_ternarylogic_epi64::<0x96>(
            $rotate::<$first>($word),
            $rotate::<$second>($word),
            $last::<$third>($word),
        )
    };
}

compression! {
    compress256, 64, _mm512_add_epi32, _mm512_ror_epi32, _mm512_srli_epi32, high_half,
    [2, 13, 22], [6, 11, 25], [7, 18, 3], [17, 19, 10]
}

compression! {
    compress512, 80, _mm512_add_epi64, _mm512_ror_epi64, _mm512_srli_epi64, whole,
    [28, 34, 39], [14, 18, 41], [1, 8, 7], [19, 61, 6]
}

#[inline]
#[target_feature(enable = "avx512f")]
fn high_half(word: u64) -> __m512i {
    _mm512_set1_epi32((word >> 32) as i32)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn whole(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// The hashes of messages that are each padded to one block.
#[target_feature(enable = "avx512f")]
pub(super) fn sha512(blocks: &[[u8; 128]; 8]) -> [[u8; 64]; 8] {
    let (mut state, mut words) = (INITIAL.map(|word| whole(word)), [[0; 8]; 16]);
    for (lane, block) in blocks.iter().enumerate() {
        for (word, bytes) in words.iter_mut().zip(block.as_chunks().0) {
            word[lane] = u64::from_be_bytes(*bytes);
        }
    }
    // SAFETY: any bits are a valid vector, and valid integers.
    let state = unsafe {
        compress512(&mut state, transmute::<[[u64; 8]; 16], [__m512i; 16]>(words));
        transmute::<[__m512i; 8], [[u64; 8]; 8]>(state)
    };
    let mut hashes = [[0; 64]; 8];
    for (lane, hash) in hashes.iter_mut().enumerate() {
        for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(&state) {
            *bytes = word[lane].to_be_bytes();
        }
    }
    hashes
}

/// A lane takes the next message as soon as it has finished its last. Each is shorter than 2^29 bytes.
#[target_feature(enable = "avx512f,avx512bw")]
pub(super) fn sha256(messages: &[&[u8]], hashes: &mut [[u8; 32]]) {
    // Which message each lane has, and how much of it has been hashed. An idle one hashes something unread.
    let (mut lanes, mut waiting) = ([(0, 0); 16], 0..messages.len());
    let (mut state, mut busy) = ([_mm512_setzero_si512(); 8], 0u16);
    loop {
        let idle = !busy;
        for (lane, nth) in set_bits(idle).zip(&mut waiting) {
            (lanes[lane], busy) = ((nth, 0), busy | 1 << lane);
        }
        if busy.count_ones() <= STRAGGLERS_MAX {
            break;
        }
        for (word, initial) in state.iter_mut().zip(INITIAL) {
            *word = _mm512_mask_mov_epi32(*word, idle, high_half(initial));
        }
        let (mut blocks, mut ending) = ([_mm512_setzero_si512(); 16], 0);
        for (lane, (nth, done)) in lanes.iter_mut().enumerate() {
            let is_last;
            (blocks[lane], is_last) = padded_block(messages[*nth], *done);
            (*done, ending) = (*done + 64, ending | u16::from(is_last) << lane);
        }
        compress256(&mut state, transpose(blocks));
        // SAFETY: any bits are valid integers.
        let words = unsafe { transmute::<[__m512i; 8], [[u32; 16]; 8]>(state) };
        for lane in set_bits(ending & busy) {
            for (bytes, word) in hashes[lanes[lane].0].as_chunks_mut().0.iter_mut().zip(&words) {
                *bytes = word[lane].to_be_bytes();
            }
        }
        busy &= !ending;
    }
    for (nth, _) in set_bits(busy).map(|lane| lanes[lane]) {
        hashes[nth] = Sha256::digest(messages[nth]).into();
    }
}

fn set_bits(mut bits: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

/// The words of the block that begins at this offset of the padded message, and whether it is the last.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn padded_block(message: &[u8], offset: usize) -> (__m512i, bool) {
    let rest = &message[offset.min(message.len())..];
    let end = u64::from(rest.len() < 64) << (rest.len() % 64);
    // SAFETY: the mask has a bit for each byte of `rest`, as far as there are 64, and no other byte is read.
    let bytes = unsafe { _mm512_maskz_loadu_epi8(end.wrapping_sub(1), rest.as_ptr().cast()) };
    let marker = if offset <= message.len() { end } else { 0 };
    let bytes = _mm512_mask_set1_epi8(bytes, marker, 0x80u8.cast_signed());
    let big_endian = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let (is_last, bits) = (rest.len() < 56, (message.len() << 3) as i32);
    let words = _mm512_shuffle_epi8(bytes, big_endian);
    (_mm512_mask_set1_epi32(words, u16::from(is_last) << 15, bits), is_last)
}

/// Four perfect shuffles transpose sixteen rows of sixteen words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let halves = [low, _mm512_add_epi32(low, _mm512_set1_epi32(8))];
    for _ in 0..4 {
        let old = rows;
        each_word!(i, {
            rows[i] = _mm512_permutex2var_epi32(old[i / 2], halves[i % 2], old[i / 2 + 8])
        });
    }
    rows
}
