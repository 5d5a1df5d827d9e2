//! A readable record of a run. Recording it does not change the run.

use std::collections::VecDeque;
use std::fmt;

use torpor_proto::{NodeId, RegionId};

use crate::node_set::NodeSet;
use crate::time::VirtualTime;

/// Longer lines are truncated.
const MAX_LINE_BYTES: usize = 600;

/// Selects the lines of a trace. Faults are always selected.
#[derive(Clone, Debug)]
pub struct TraceFilter {
    /// Selects only the lines about this region.
    pub region: Option<RegionId>,
    /// Selects the lines that involve one of these nodes.
    pub nodes: NodeSet,
    pub from: VirtualTime,
    pub until: VirtualTime,
    /// Also selects what happens in every round: checks, timestamp batches and feed polls.
    pub is_verbose: bool,
    /// Keeps only this many of the last selected lines, besides the faults.
    pub line_limit: usize,
}

impl Default for TraceFilter {
    fn default() -> Self {
        Self {
            region: None,
            nodes: NodeSet::ALL,
            from: VirtualTime(0),
            until: VirtualTime::MAX,
            is_verbose: false,
            line_limit: usize::MAX,
        }
    }
}

/// What a line is about.
pub(crate) enum Topic {
    Fault,
    Regions(Vec<RegionId>),
    /// Routine traffic of every round that names no region.
    Round,
}

#[derive(Debug, Default)]
pub struct Trace {
    /// `None` records only faults.
    filter: Option<TraceFilter>,
    fault_lines: Vec<Line>,
    lines: VecDeque<Line>,
    line_count: u64,
}

#[derive(Debug)]
struct Line {
    number: u64,
    time: VirtualTime,
    text: String,
}

impl Trace {
    pub(crate) fn new(filter: Option<TraceFilter>) -> Self {
        Self { filter, ..Self::default() }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.filter.is_some()
    }

    pub(crate) fn get_selected_region(&self) -> Option<RegionId> {
        self.filter.as_ref()?.region
    }

    pub(crate) fn record(
        &mut self,
        time: VirtualTime,
        nodes: NodeSet,
        topic: Topic,
        text: fmt::Arguments<'_>,
    ) {
        self.line_count += 1;
        let number = self.line_count;
        if matches!(topic, Topic::Fault) {
            self.fault_lines.push(Line { number, time, text: format!("*** {text}") });
            return;
        }
        let Some(filter) = &self.filter else { return };
        let is_topic_selected = match topic {
            Topic::Regions(regions) => filter.region.is_none_or(|id| regions.contains(&id)),
            Topic::Round | Topic::Fault => filter.is_verbose,
        };
        if !is_topic_selected
            || (filter.nodes & nodes).is_empty()
            || !(filter.from..=filter.until).contains(&time)
        {
            return;
        }
        if self.lines.len() >= filter.line_limit {
            self.lines.pop_front();
        }
        let mut text = text.to_string();
        text.truncate(text.floor_char_boundary(MAX_LINE_BYTES));
        self.lines.push_back(Line { number, time, text });
    }

    pub(crate) fn record_fault(&mut self, time: VirtualTime, text: fmt::Arguments<'_>) {
        self.record(time, NodeSet::ALL, Topic::Fault, text);
    }

    pub(crate) fn record_at_node(
        &mut self,
        time: VirtualTime,
        node: NodeId,
        topic: Topic,
        text: fmt::Arguments<'_>,
    ) {
        self.record(time, node.into(), topic, format_args!("n{node} {text}"));
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let until = self.filter.as_ref().map_or(VirtualTime::MAX, |filter| filter.until);
        let mut lines: Vec<_> = self.fault_lines.iter().chain(&self.lines).collect();
        lines.retain(|line| line.time <= until);
        lines.sort_by_key(|line| line.number);
        lines.iter().try_for_each(|line| writeln!(formatter, "{} {}", line.time, line.text))
    }
}
