//! Uneven choices without randomness, which the session must not have.

/// Maps successive numbers to ones that follow no simple pattern.
pub(super) fn scatter(number: u32) -> u32 {
    // After one round the remainders of successive numbers would still come in long runs.
    let round = |bits: u32| bits.wrapping_mul(0x9E37_79B9);
    round(round(number) ^ (round(number) >> 16)) >> 16
}
