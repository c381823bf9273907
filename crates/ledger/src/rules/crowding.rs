//! What is left to each member of a table that all share, the open offers or the returned payments, once it is crowded.

use kestrel_types::RulesVersion;

use super::Rules;

/// The rows that the members divide equally, beyond those that crowd the table.
const RESERVED_ROWS: u32 = 1 << 23;
const SHARE_MIN: u32 = 1024;

impl Rules<'_> {
    /// How many rows of a crowded table a member may have, whatever the others have.
    #[cold]
    pub(super) fn crowded_share(&self) -> u32 {
        share(self.version, self.state.members.rows().len() as u32)
    }
}

fn share(rules: RulesVersion, members: u32) -> u32 {
    if rules < RulesVersion::V3 { SHARE_MIN } else { (RESERVED_ROWS / members).max(SHARE_MIN) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_3_leave_each_member_an_equal_share_and_never_less_than_rules_2() {
        assert_eq!(share(RulesVersion::V2, 32), 1024);
        assert_eq!(share(RulesVersion::V3, 32), 262_144);
        assert_eq!(share(RulesVersion::V3, 10_000), 1024);
    }
}
