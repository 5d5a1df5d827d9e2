//! Repeats a flush's sync of the directory for as long as it finds no space.
//!
//! After an error of that call, `DBImpl::AtomicFlushMemTablesToOutputFiles` of RocksDB 11.8 does not roll
//! back its memtables. No later flush takes them, and the recovery from ENOSPC waits for them for ever.
//! RocksDB's C interface cannot replace its file system, so this module defines the program's `fsync`.
//! Every other call gets the result of the C library's.

#![expect(unsafe_code, reason = "it defines a function of the C library")]

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, mem, thread};

use rustix::fs::FileType;
use torpor_files::SPACE_RETRY_INTERVAL;

use crate::quota_errors::call_original;

/// The name of the threads that run RocksDB's flushes.
const FLUSH_THREAD_NAME: &[u8] = b"rocksdb:high";

static BLOCKED_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// It covers all engines of the process, as RocksDB's threads do.
pub fn is_directory_sync_blocked() -> bool {
    BLOCKED_THREAD_COUNT.load(SeqCst) > 0
}

/// It makes raw system calls, and so leaves `errno` as it is.
fn is_directory_of_flush(descriptor: BorrowedFd) -> bool {
    rustix::thread::name().is_ok_and(|name| name.to_bytes() == FLUSH_THREAD_NAME)
        && rustix::fs::fstat(descriptor)
            .is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_dir())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(descriptor: c_int) -> c_int {
    let mut is_blocked = false;
    loop {
        let result = call_original!(fsync(descriptor: c_int) -> c_int);
        let must_repeat = result != 0
            && io::Error::last_os_error().kind() == io::ErrorKind::StorageFull
            // SAFETY: Only an open descriptor gives that error, and the caller keeps it open.
            && is_directory_of_flush(unsafe { BorrowedFd::borrow_raw(descriptor) });
        match (mem::replace(&mut is_blocked, must_repeat), must_repeat) {
            (false, true) => _ = BLOCKED_THREAD_COUNT.fetch_add(1, SeqCst),
            (true, false) => _ = BLOCKED_THREAD_COUNT.fetch_sub(1, SeqCst),
            _ => {}
        }
        if !must_repeat {
            return result;
        }
        thread::sleep(SPACE_RETRY_INTERVAL);
    }
}
