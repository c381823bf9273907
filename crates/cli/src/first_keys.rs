//! The keys that `kestrel init` gives the members, the operator and its approvers.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kestrel_server::write_secret;
use kestrel_types::{
    APPROVALS_MAX, Credential, Identity, KeyId, MemberId, MemberKey, Policy, Role,
};

use crate::{
    key::{FIRST_KEY, Registration, new_key},
    layout::{Layout, create_private_dir},
};

/// The operator's further keys. Its approvers take the ids after these.
const DAILY_KEY: KeyId = KeyId(2);
const READ_KEY: KeyId = KeyId(3);

#[derive(clap::Args)]
#[command(next_help_heading = "Signatures and approvals")]
pub(crate) struct KeyOptions {
    /// Require no signature and no approval, so that `curl` can pay. Whoever takes over one replica can
    /// then make any member's requests.
    #[arg(long, conflicts_with_all = ["approvals", "approver"])]
    bearer_only: bool,
    /// How many approvers must sign an order to issue money, or to change keys, rules or replicas. With
    /// 0 the operator's key acts alone.
    #[arg(long, default_value_t = Self::APPROVALS, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=APPROVALS_MAX as i64))]
    approvals: u8,
    /// An approver's registration, from `kestrel key new 0 --id ID` on its own machine. Repeat this for each
    /// [default: make one more key than --approvals, in approvers/]
    #[arg(long, value_name = "REGISTRATION")]
    approver: Vec<Registration>,
}

/// A new ledger's keys, and the secrets of those that were made here.
pub(crate) struct FirstKeys {
    pub(crate) policy: Policy,
    pub(crate) credentials: Vec<(Identity, Credential)>,
    files: Vec<(PathBuf, MemberKey)>,
}

impl KeyOptions {
    const APPROVALS: u8 = 2;

    /// The defaults of `kestrel init`, or those of its `--bearer-only`.
    pub(crate) fn usual(bearer_only: bool) -> Self {
        Self { bearer_only, approvals: Self::APPROVALS, approver: Vec::new() }
    }

    pub(crate) fn draw(
        &self,
        layout: &Layout,
        members: impl Iterator<Item = MemberId>,
    ) -> Result<FirstKeys> {
        let signs = !self.bearer_only;
        let approvals = if signs { self.approvals } else { 0 };
        let policy = Policy { requires_signatures: signs, approvals };
        let mut keys = FirstKeys { policy, credentials: Vec::new(), files: Vec::new() };
        for member in members {
            keys.make(Identity { member, key: FIRST_KEY }, Role::Full, layout.key(member));
        }
        keys.make(Identity::FIRST_ARCHIVER, Role::Full, layout.archiver_key());
        let operators = |key| Identity { member: MemberId::OPERATOR, key };
        if signs {
            keys.make(operators(DAILY_KEY), Role::Daily, layout.keys().join("daily.key"));
            keys.make(operators(READ_KEY), Role::Read, layout.keys().join("auditor.key"));
        }
        if self.makes_approvers() {
            for nth in 1..=u32::from(approvals) + 1 {
                let path = layout.0.join(format!("approvers/approver-{nth}.key"));
                keys.make(operators(KeyId(READ_KEY.0 + nth)), Role::Approver, path);
            }
        } else {
            let given = self.approver.len();
            ensure!(
                given >= approvals.into(),
                "{given} approvers cannot give {approvals} approvals"
            );
        }
        for approver in &self.approver {
            let Identity { member, key } = approver.identity;
            ensure!(
                member == MemberId::OPERATOR && key > READ_KEY,
                "an approver's key must be member 0's, with an id above {READ_KEY}"
            );
            let proven = approver.ensure_proof().and(approver.ensure_genuine());
            proven.with_context(|| format!("approver {key}"))?;
            keys.credentials.push((approver.identity, approver.credential(Role::Approver)));
        }
        Ok(keys)
    }

    fn makes_approvers(&self) -> bool {
        !self.bearer_only && self.approvals > 0 && self.approver.is_empty()
    }

    /// Lines that say what to do with the files which a ledger of bearer keys lacks.
    pub(crate) fn advice(&self, layout: &Layout) -> String {
        let dir = layout.0.display();
        let lines = [
            (!self.bearer_only, "keys/daily.key for daily work: it opens and freezes accounts"),
            (!self.bearer_only, "keys/auditor*  for auditors and the console: it only reads"),
            (
                self.makes_approvers(),
                "approvers/     give each key to another person, and then delete them",
            ),
        ];
        lines.iter().filter(|it| it.0).map(|(_, line)| format!("{dir}/{line}\n  ")).collect()
    }
}

impl FirstKeys {
    fn make(&mut self, identity: Identity, role: Role, path: PathBuf) {
        let key = new_key(identity, self.policy.requires_signatures && role != Role::Read);
        self.credentials.push((identity, key.credential(role)));
        self.files.push((path, key));
    }

    pub(crate) fn write(&self) -> Result<()> {
        for (path, key) in &self.files {
            path.parent().filter(|dir| !dir.exists()).map_or(Ok(()), create_private_dir)?;
            write_secret(path, &(key.export() + "\n"))?;
        }
        Ok(())
    }
}
