//! Keeps a table file in the page cache while it is written.
//!
//! `SstFileWriter` evicts its file after each MiB, and RocksDB's C interface omits the parameter that prevents
//! that. So this module defines the program's `posix_fadvise`.

#![expect(unsafe_code, reason = "it defines a function of the C library")]

use std::cell::Cell;
use std::ffi::c_int;

use crate::quota_errors::call_original;

thread_local! {
    static KEEPS_PAGES: Cell<bool> = const { Cell::new(false) };
}

/// Runs `write`, in which an eviction only starts the writeback of its pages. Otherwise the file would reach
/// the disk all at once, and the log's syncs would queue behind it.
pub fn keep_written_pages<T>(write: impl FnOnce() -> T) -> T {
    KEEPS_PAGES.set(true);
    let result = write();
    KEEPS_PAGES.set(false);
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fadvise(
    descriptor: c_int,
    offset: i64,
    length: i64,
    advice: c_int,
) -> c_int {
    if advice == libc::POSIX_FADV_DONTNEED && KEEPS_PAGES.get() {
        // SAFETY: The call takes no pointer. With this flag it consumes no error, so the file's sync reports each.
        unsafe { libc::sync_file_range(descriptor, offset, length, libc::SYNC_FILE_RANGE_WRITE) };
        return 0;
    }
    call_original!(posix_fadvise(descriptor: c_int, offset: i64, length: i64, advice: c_int) -> c_int)
}
