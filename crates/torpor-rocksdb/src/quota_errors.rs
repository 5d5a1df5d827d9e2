//! Reports an exceeded quota to RocksDB as a lack of space.
//!
//! RocksDB 11.8 resumes after ENOSPC, but takes no write after EDQUOT, and its C interface cannot replace
//! its file system. So this module defines the functions of the C library with which RocksDB stores data.
//! Each calls the original. Only a process that has opened an engine gets ENOSPC for EDQUOT.

#![expect(unsafe_code, reason = "it defines functions of the C library")]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

pub fn enable_quota_conversion() {
    IS_ENABLED.store(true, Relaxed);
}

/// Changes the `errno` of a call that has failed.
pub fn convert_quota_error() {
    // SAFETY: The address is that of this thread's `errno`.
    let error_number = unsafe { &mut *libc::__errno_location() };
    if *error_number == libc::EDQUOT && IS_ENABLED.load(Relaxed) {
        *error_number = libc::ENOSPC;
    }
}

/// Calls the C library's own definition of a function. It takes no lock, so a signal handler may use it.
macro_rules! call_original {
    ($name:ident($($parameter:ident: $type:ty),*) -> $result:ty) => {{
        use std::sync::atomic::{AtomicPtr, Ordering};
        static ADDRESS: AtomicPtr<std::ffi::c_void> = AtomicPtr::new(std::ptr::null_mut());
        let mut address = ADDRESS.load(Ordering::Relaxed);
        if address.is_null() {
            let name = concat!(stringify!($name), "\0").as_ptr().cast();
            // SAFETY: The name ends with a zero byte.
            address = unsafe { libc::dlsym(libc::RTLD_NEXT, name) };
            ADDRESS.store(address, Ordering::Relaxed);
        }
        type Function = Option<unsafe extern "C" fn($($type),*) -> $result>;
        // SAFETY: The macro's caller states the function's type.
        let function = unsafe { std::mem::transmute::<*mut std::ffi::c_void, Function>(address) };
        let function = function.expect(concat!("the C library has no ", stringify!($name)));
        // SAFETY: The arguments are those that the program has passed to the same function.
        let result = unsafe { function($($parameter),*) };
        if result < 0 {
            $crate::quota_errors::convert_quota_error();
        }
        result
    }};
}
pub(crate) use call_original;

macro_rules! define_functions {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            call_original!($name($($parameter: $type),*) -> $result)
        }
    )*};
}

// `directory_sync` defines `fsync`. On Linux for x86-64 and AArch64, the optional `mode` of `open` is passed
// like a fixed parameter. RocksDB ignores the errors of `fallocate` and `ftruncate`.
define_functions! {
    open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int;
    write(descriptor: c_int, data: *const c_void, length: usize) -> isize;
    sync_file_range(descriptor: c_int, offset: i64, length: i64, flags: c_uint) -> c_int;
    fdatasync(descriptor: c_int) -> c_int;
    close(descriptor: c_int) -> c_int;
    link(old_path: *const c_char, new_path: *const c_char) -> c_int;
    rename(old_path: *const c_char, new_path: *const c_char) -> c_int;
}
