//! Runs the router, the gateway and the feed consumer against a mock cluster, in virtual time.

mod coordinator;
mod feed;
mod hot_regions;
mod mock;
mod reads;
mod resends;
mod retries;
mod route_loads;
mod route_searches;
mod slow_links;
mod slow_nodes;
