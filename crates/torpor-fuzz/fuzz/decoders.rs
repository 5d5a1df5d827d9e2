//! The first byte of an input selects the target.
#![no_main]

use std::sync::LazyLock;

use torpor_fuzz::{Target, list_targets};

static TARGETS: LazyLock<Vec<Target>> = LazyLock::new(list_targets);

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let [selector, input @ ..] = data {
        TARGETS[usize::from(*selector) % TARGETS.len()].check_input(input);
    }
});
