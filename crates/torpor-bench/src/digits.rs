//! Fixed-width numbers in keys and values. `format!` would cost more than the rest of an operation.

use bytes::BytesMut;

pub fn append_digits<const RADIX: u64>(buffer: &mut BytesMut, mut number: u64, width: usize) {
    let start = buffer.len();
    buffer.resize(start + width, 0);
    for digit in buffer[start..].iter_mut().rev() {
        *digit = b"0123456789abcdef"[(number % RADIX) as usize];
        number /= RADIX;
    }
}

pub fn append_hex(buffer: &mut BytesMut, number: u64, width: usize) {
    append_digits::<16>(buffer, number, width);
}

/// Consumes `width` hexadecimal digits, at most 16, from the start of `input`.
pub fn take_hex(input: &mut &[u8], width: usize) -> Option<u64> {
    let digits = input.split_off(..width)?;
    digits.iter().try_fold(0, |number, digit| {
        Some(number << 4 | u64::from(char::from(*digit).to_digit(16)?))
    })
}
