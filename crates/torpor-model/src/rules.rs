//! The switch that removes one rule from a model.

/// All rules of a protocol, except `omitted`.
#[derive(Clone, Copy, Debug)]
pub struct Rules<Rule> {
    pub omitted: Option<Rule>,
}

impl<Rule: PartialEq> Rules<Rule> {
    pub(crate) fn has_rule(&self, rule: Rule) -> bool {
        self.omitted != Some(rule)
    }

    /// Returns `None`, which disables the action, if `rule` applies and `is_met` is false.
    pub(crate) fn check_rule(&self, rule: Rule, is_met: bool) -> Option<()> {
        (is_met || !self.has_rule(rule)).then_some(())
    }
}
