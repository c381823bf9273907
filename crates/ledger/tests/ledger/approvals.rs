//! What rules 5 keep from one key of the operator's, and demand of a new approver. The model checks each block.

use kestrel_ledger::{Genesis, GenesisMember, Ledger, Options};
use kestrel_model::{Model, block, signing_key};
use kestrel_types::*;

const OPERATOR: MemberId = MemberId::OPERATOR;
const NEVER: Expiry = Expiry(u64::MAX);
const FULL: u32 = 1;
const DAILY: u32 = 2;
const OTHER_DAILY: u32 = 3;
const APPROVERS: [u32; 2] = [4, 5];
const ARCHIVER: u32 = KeyId::ARCHIVER.start.0;
const KEY_RANGES_MAX: u64 = 16_384;

const SETTLED: Effect = Effect::Recorded(Outcome::Settled);
const DENIED: Effect = Effect::Denied(Denial::NotPermitted);

struct Desk {
    ledger: Ledger,
    model: Option<Model>,
    /// Every other number is used, so that each request starts a range.
    seq: u64,
}

impl Desk {
    fn new(rules: RulesVersion, approvals: u8) -> Self {
        let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: Vec::new() };
        let roles = [FULL, ARCHIVER].map(|id| (id, Role::Full)).into_iter();
        let roles = roles.chain([DAILY, OTHER_DAILY].map(|id| (id, Role::Daily)));
        let roles = roles.chain(APPROVERS.map(|id| (id, Role::Approver)));
        let keys = roles.map(|(id, role)| (signing_key(OPERATOR, id), role));
        let genesis = Genesis {
            members: (0..2).map(member).collect(),
            credentials: keys.map(|(key, role)| (key.identity, key.credential(role))).collect(),
            policy: Policy { requires_signatures: true, approvals },
            ..Genesis::default()
        };
        let mut model = Model::new(&genesis);
        (model.header.rules, model.header.next_rules) = (rules, rules);
        let ledger = Ledger::genesis_under(rules, genesis, Options::default()).unwrap();
        let mut desk = Self { ledger, model: Some(model), seq: 0 };
        (0..3).for_each(|_| _ = desk.send(FULL, &[], &[freeze()]));
        desk
    }

    /// The effect of the last command.
    fn send(&mut self, key: u32, approvers: &[u32], commands: &[Admin]) -> Effect {
        let request = |admin: &Admin| {
            self.seq += 2;
            Request { seq: Seq(self.seq), operation: Operation::Admin(admin.clone().into()) }
        };
        let mut batch = Batch {
            client: ClientId { member: OPERATOR, number: key.into() },
            key: KeyId(key),
            timeline: TimelineId::FIRST,
            requests: commands.iter().map(request).collect(),
            annex: Annex::default(),
        };
        let order = Order::of(&batch, ClusterId::default(), NEVER);
        let signed = approvers.iter().filter_map(|id| signing_key(OPERATOR, *id).approve(order));
        let approval = Approval { expires: NEVER, signatures: signed.collect() };
        batch.annex.approval = (!approvers.is_empty()).then(|| approval.into());
        let batch = signing_key(OPERATOR, key).signed(batch, ClusterId::default(), NEVER);
        let height = self.ledger.tip().height.next();
        let executed = self.ledger.execute(&[block(height, Timestamp(0), &[batch])]).remove(0);
        self.model.iter_mut().for_each(|model| model.check(&executed));
        self.ledger.finalize(height);
        *executed.effects.last().unwrap()
    }

    /// Has a key start as many ranges as it may, if it has none yet. The model is too slow for that.
    fn use_up(&mut self, key: u32, approvers: &[u32], command: &Admin) {
        self.model = None;
        for _ in 0..KEY_RANGES_MAX / 1024 {
            let effect = self.send(key, approvers, &vec![command.clone(); 1024]);
            assert!(matches!(effect, Effect::Recorded(_)), "{effect:?}");
        }
    }
}

fn freeze() -> Admin {
    Admin::SetFrozen { account: AccountId(1), frozen: true }
}

fn floor(height: u64) -> Admin {
    Admin::SetFloor { height: Height(height), parent: Digest::default() }
}

fn retire(member: u64, first: u64, last: u64) -> Admin {
    Admin::RetireClients { member: MemberId(member), first, last }
}

fn refused(refusal: Refusal) -> Effect {
    Effect::Recorded(Outcome::Refused(refusal))
}

#[test]
fn what_cannot_be_undone_takes_an_order_where_approvals_are_required() {
    let order = ORDER_CLIENTS.start;
    let date = Admin::ConfirmDate { date: Timestamp(1) };
    for command in [floor(2), date, retire(1, 5, 9), retire(0, 7, 7), retire(1, order, order)] {
        let commands = [freeze(), command];
        let mut desk = Desk::new(RulesVersion::V5, 2);
        assert_eq!(desk.send(FULL, &[], &commands), DENIED);
        assert_eq!(desk.send(FULL, &APPROVERS[..1], &commands[1..]), DENIED);
        assert_eq!(desk.send(DAILY, &APPROVERS, &commands[1..]), SETTLED);
        assert_eq!(Desk::new(RulesVersion::V5, 0).send(FULL, &[], &commands), SETTLED);
        assert_eq!(Desk::new(RulesVersion::V4, 2).send(FULL, &[], &commands), SETTLED);
    }
}

#[test]
fn one_key_still_archives_withdraws_an_order_and_frees_retired_ranges() {
    let (mut desk, order) = (Desk::new(RulesVersion::V5, 2), ORDER_CLIENTS.start);
    assert_eq!(desk.send(ARCHIVER, &[], &[floor(2)]), SETTLED);
    assert_eq!(desk.send(FULL, &[], &[floor(0)]), refused(Refusal::FloorNotHigher));
    assert_eq!(desk.send(FULL, &[], &[retire(0, order, order)]), SETTLED);
    desk.send(DAILY, &[], &vec![freeze(); 300]);
    let daily = u64::from(DAILY);
    assert_eq!(desk.send(FULL, &APPROVERS, &[retire(0, daily, daily)]), SETTLED);
    assert_eq!(desk.send(FULL, &[], &[retire(0, daily, daily + 1)]), DENIED);
    assert_eq!(desk.send(FULL, &[], &[retire(0, daily, daily)]), SETTLED);
    assert_eq!(desk.send(FULL, &[], &[retire(0, daily, daily)]), refused(Refusal::AlreadyRetired));
}

#[test]
fn an_approver_must_have_signed_its_own_registration() {
    let [new, other] = [9, 10].map(|id| signing_key(OPERATOR, id));
    let credential = new.credential(Role::Approver);
    let add = |identity, credential, proof| [Admin::adding_proven(identity, credential, proof)];
    let mut desk = Desk::new(RulesVersion::V5, 2);
    for unproven in [
        add(new.identity, credential, None),
        add(new.identity, credential, other.proof()),
        add(other.identity, credential, new.proof()),
        add(new.identity, Credential { public_key: other.public_key(), ..credential }, new.proof()),
        add(new.identity, Credential { hash: other.hash(), ..credential }, new.proof()),
    ] {
        assert_eq!(desk.send(FULL, &APPROVERS, &unproven), refused(Refusal::InvalidKey));
    }
    let proven = add(new.identity, credential, new.proof());
    assert_eq!(desk.send(FULL, &[], &proven), DENIED);
    assert_eq!(desk.send(FULL, &APPROVERS, &proven), SETTLED);
    assert_eq!(desk.send(FULL, &[APPROVERS[0], 9], &[floor(2)]), SETTLED);

    let unproven = add(new.identity, credential, None);
    assert_eq!(Desk::new(RulesVersion::V4, 2).send(FULL, &APPROVERS, &unproven), SETTLED);
}

#[test]
fn a_key_uses_up_only_its_own_ranges_and_can_still_give_itself_up() {
    let recorded = refused(Refusal::UnknownAccount);
    let resign = |key| [Admin::RevokeKey { member: OPERATOR, key: KeyId(key) }];
    let mut desk = Desk::new(RulesVersion::V5, 2);
    desk.use_up(DAILY, &APPROVERS, &freeze());
    for (key, command) in [(DAILY, freeze()), (ARCHIVER, floor(0)), (4, resign(4)[0].clone())] {
        desk.use_up(key, &[], &command);
        desk.ledger = crate::restore(&desk.ledger.checkpoint(), 1);
        assert_eq!(desk.send(key, &[], &[command]), Effect::OverBound);
    }
    assert_eq!(desk.send(OTHER_DAILY, &[], &[freeze()]), recorded);
    assert_eq!(desk.send(DAILY, &APPROVERS, &[freeze()]), recorded);

    assert_eq!(desk.send(FULL, &APPROVERS, &[retire(0, 4, 4)]), SETTLED);
    assert_eq!(desk.send(DAILY, &[], &vec![freeze(); 256]), recorded);
    assert_eq!(desk.send(DAILY, &[], &[freeze()]), Effect::OverBound);
    assert_eq!(desk.send(DAILY, &[], &resign(DAILY)), SETTLED);
}

#[test]
fn no_limit_binds_the_operators_whole_authority_or_older_rules() {
    for (rules, key) in [(RulesVersion::V5, FULL), (RulesVersion::V4, DAILY)] {
        let mut desk = Desk::new(rules, 0);
        desk.use_up(key, &[], &freeze());
        assert_eq!(desk.send(key, &[], &[freeze()]), refused(Refusal::UnknownAccount));
    }
}

#[test]
fn a_needless_retirement_stops_no_order_under_rules_5() {
    for (rules, effect) in
        [(RulesVersion::V5, SETTLED), (RulesVersion::V4, refused(Refusal::OrderStopped))]
    {
        let mut desk = Desk::new(rules, 2);
        assert_eq!(desk.send(FULL, &APPROVERS, &[retire(1, 5, 9)]), SETTLED);
        assert_eq!(desk.send(FULL, &APPROVERS, &[retire(1, 5, 9), retire(1, 11, 20)]), effect);
    }
}
