//! Runs under libFuzzer the target of `kestrel-fuzz` that `KESTREL_FUZZ_TARGET` names.

#![no_main]

use std::{env, sync::LazyLock};

use kestrel_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    kestrel_fuzz::target(&env::var("KESTREL_FUZZ_TARGET").expect("KESTREL_FUZZ_TARGET is set"))
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| (TARGET.run)(bytes));
