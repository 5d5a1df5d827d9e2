//! A scan whose caller asks for each page.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use torpor_api::read::{build_scan_response, parse_scan_request};
use torpor_api::v1;
use torpor_client::ReadOptions;
use torpor_feed::FeedClient;

use crate::call::Call;
use crate::connection::Connection;
use crate::process::{ProcessLocal, lock_mutex};

#[pyclass(frozen, module = "torpor._native")]
pub struct Scanner {
    connection: ProcessLocal<Arc<Connection>>,
    first_options: ReadOptions,
    /// The next page's request, and the number of rows that the scan can still return.
    position: Arc<Mutex<(v1::ScanRequest, u64)>>,
}

impl Scanner {
    pub fn new(
        connection: Arc<Connection>,
        request: v1::ScanRequest,
        limit: Option<u64>,
        first_options: ReadOptions,
    ) -> Self {
        let position = Arc::new(Mutex::new((request, limit.unwrap_or(u64::MAX))));
        Self { connection: ProcessLocal::new(connection), first_options, position }
    }
}

#[pymethods]
impl Scanner {
    /// Returns None after the last page.
    fn read_page(&self) -> PyResult<Option<Call>> {
        let (connection, position) = (self.connection.get()?, self.position.clone());
        let (request, row_limit) = lock_mutex(&position).clone();
        let first_options = request.page_token.is_empty().then_some(self.first_options);
        let call = connection.create_call(async move |client| {
            let (mut scan, options, previous) = parse_scan_request(request.clone())?;
            scan.row_limit = row_limit.min(scan.row_limit.into()) as u32;
            let options = first_options.unwrap_or(options);
            let (router, timeout) = (client.get_router(), client.get_timeout());
            let (page, checkpoint) = if request.needs_checkpoint {
                let call = FeedClient::new(router).scan_with_checkpoint(
                    scan,
                    options,
                    previous.as_ref(),
                    timeout,
                );
                call.await.map(|(page, checkpoint)| (page, Some(checkpoint)))?
            } else {
                (router.scan(scan, options, timeout).await?, None)
            };
            let response = build_scan_response(page, request.reverse, checkpoint);
            let page_token = response.next_page_token.clone();
            let row_limit =
                if page_token.is_empty() { 0 } else { row_limit - response.rows.len() as u64 };
            *lock_mutex(&position) = (v1::ScanRequest { page_token, ..request }, row_limit);
            Ok(response)
        });
        Ok((row_limit > 0).then_some(call))
    }
}
