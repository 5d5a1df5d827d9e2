//! `torpor._native`, the extension module of the Python client. `clients/python` has the public classes.
//!
//! Each method converts its arguments and returns a [`call::Call`]. The synchronous client waits for
//! that without the GIL, and the asyncio client through a [`call::CompletionQueue`]. Calls run on one
//! thread, which holds no Python object and never takes the GIL.

mod arguments;
mod call;
mod client;
mod connection;
mod feed;
mod process;
mod read_gate;
mod results;
mod scan;
mod sent_commit;
mod slot;
mod transaction;
mod watch;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::call::{Call, CompletionQueue};
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::feed::Feed;
    #[pymodule_export]
    use crate::scan::Scanner;
    #[pymodule_export]
    use crate::transaction::{Attempt, Runner};
    #[pymodule_export]
    use crate::watch::Watch;
}
