//! The clients of a member's files. The model executes every block too.

use kestrel_ledger::{Genesis, GenesisMember, Ledger};
use kestrel_model::{Model, attested_block};
use kestrel_types::*;

const BANK: MemberId = MemberId(1);
const NEW: Effect = Effect::Recorded(Outcome::Refused(Refusal::ZeroAmount));

struct Checked(Ledger, Model);

impl Checked {
    fn under(rules: RulesVersion) -> Self {
        let keys = vec![(KeyId(0), Digest::default())];
        let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
        let genesis = Genesis { members: (0..2).map(member).collect(), ..Genesis::default() };
        let mut model = Model::new(&genesis);
        (model.header.rules, model.header.next_rules) = (rules, rules);
        Self(Ledger::genesis_under(rules, genesis, Default::default()).unwrap(), model)
    }

    fn send(&mut self, member: MemberId, number: u64, seq: u64, operation: Operation) -> Effect {
        let found = Evidence::Found(Original { amount: Amount(1), date: Timestamp(0) });
        let originals = operation.earlier_payment().map(|_| (0, found)).into_iter().collect();
        let batch = Batch {
            client: ClientId { member, number },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(seq), operation }],
            annex: Annex { originals, ..Annex::default() },
        };
        let height = self.0.tip().height.next();
        let support = Support(vec![Some(RulesSet::KNOWN)]);
        let executed =
            self.0.execute(&[attested_block(height, Timestamp(0), &support, &[batch])]).remove(0);
        self.0.finalize(height);
        self.1.check(&executed);
        executed.effects[0]
    }

    fn file(&mut self, number: u64, (count, hash): (u64, u64)) -> Effect {
        let nothing = Transfer::new(AccountId(0), AccountId(0), Amount(0));
        self.send(BANK, number, count << FILE_HASH_BITS | hash, Operation::Transfer(nothing))
    }

    fn files(&self, number: u64) -> Vec<u64> {
        let used = self.0.final_state().used(ClientId { member: BANK, number }, usize::MAX);
        used.iter().map(|it| it.start().file_count()).collect()
    }
}

#[test]
fn a_new_file_makes_rules_5_forget_two_that_are_too_many_files_older_and_no_other_number() {
    let counts = [0, 1, 1, 1, 2, FILE_NAMES_MAX, FILE_NAMES_MAX + 1, FILE_NAMES_MAX + 1];
    let kept = [0, 2, FILE_NAMES_MAX, FILE_NAMES_MAX + 1, FILE_NAMES_MAX + 1];
    for (rules, number, expected) in [
        (RulesVersion::V5, NAMES_CLIENT, &kept[..]),
        (RulesVersion::V5, LATE_CLIENT, &counts),
        (RulesVersion::V4, NAMES_CLIENT, &counts),
    ] {
        let mut ledger = Checked::under(rules);
        let files = || counts.into_iter().zip((10..).step_by(2));
        files().for_each(|file| assert_eq!(ledger.file(number, file), NEW));
        assert_eq!(ledger.files(number), expected);
        let client = ClientId { member: BANK, number };
        for file @ (count, hash) in files() {
            assert_eq!(ledger.file(number, file), Effect::Duplicate);
            assert!(ledger.0.final_state().is_used(client, Seq(count << FILE_HASH_BITS | hash)));
        }
        let forgotten = if expected == kept { Effect::Duplicate } else { NEW };
        assert_eq!([0, 1, 2].map(|count| ledger.file(number, (count, 99))), [NEW, forgotten, NEW]);
    }
}

#[test]
fn a_retirement_under_rules_5_passes_over_a_members_late_client() {
    let (settled, invalid) = (Outcome::Settled, Outcome::Refused(Refusal::InvalidClients));
    let (v4, v5, late) = (RulesVersion::V4, RulesVersion::V5, LATE_CLIENT);
    for (rules, member, first, last, outcome, retired) in [
        (v5, BANK, late, late, invalid, [false; 3]),
        (v5, BANK, 0, u64::MAX, invalid, [false; 3]),
        (v5, BANK, 5, u64::MAX, settled, [true, false, true]),
        (v5, BANK, 5, late, settled, [true, false, false]),
        (v5, BANK, late, u64::MAX, settled, [false, false, true]),
        (v5, MemberId::OPERATOR, late, late, settled, [false, true, false]),
        (v4, BANK, late, late, settled, [false, true, false]),
    ] {
        let mut ledger = Checked::under(rules);
        assert_eq!(ledger.file(late, (0, 7)), NEW);
        let retire = Operation::Admin(Admin::RetireClients { member, first, last }.into());
        assert_eq!(ledger.send(MemberId::OPERATOR, 1, 1, retire), Effect::Recorded(outcome));
        let is_retired = |number| ledger.0.final_state().is_retired(ClientId { member, number });
        assert_eq!([late - 1, late, late + 1].map(is_retired), retired, "{rules} {first} {last}");
        assert_eq!(ledger.files(late).is_empty(), rules == v4);
    }
}

#[test]
fn rules_5_use_up_the_bare_id_of_what_release_0_4_0_sends_under_a_text() {
    let nothing = Operation::Transfer(Transfer::new(AccountId(0), AccountId(0), Amount(0)));
    let details = Details::new(&br#"{"$iso20022":1,"PmtId":{"TxId":"A"}}"#[..]).unwrap();
    let message = nothing.clone().with_details(details).with_id(Subject::Payment.message_id("A"));
    let bare = nothing.with_id(PaymentId::from_name("A"));
    for (rules, client, second) in [
        (RulesVersion::V5, UNCLAIMING_CLIENT, Effect::Duplicate),
        (RulesVersion::V5, FILE_CLIENT, NEW),
        (RulesVersion::V4, UNCLAIMING_CLIENT, NEW),
    ] {
        let ways = [(client, &message), (0, &bare)];
        for ways in [ways, [ways[1], ways[0]]] {
            let mut ledger = Checked::under(rules);
            let effects = ways.map(|(client, it)| ledger.send(BANK, client, 0, it.clone()));
            assert_eq!(effects, [NEW, second]);
        }
    }
}

#[test]
fn under_rules_5_only_one_of_two_ways_can_claim_the_other_and_a_claim_stops_no_copy_of_its_own_way()
{
    let (bare, own) = (PaymentId::from_name("A"), Subject::Payment.message_id("A"));
    let nothing = Operation::Transfer(Transfer::new(AccountId(0), AccountId(0), Amount(0)));
    let details = Details::new(&br#"{"$iso20022":1,"PmtId":{"TxId":"A"}}"#[..]).unwrap();
    let mut ledger = Checked::under(RulesVersion::V5);
    for (client, operation, effect) in [
        (FILE_CLIENT, Subject::Payment.claim(own).with_id(bare), NEW),
        (0, Subject::Payment.claim(bare).with_id(own), Effect::Duplicate),
        (0, nothing.clone().with_id(bare), Effect::Duplicate),
        (UNCLAIMING_CLIENT, nothing.with_details(details).with_id(own), NEW),
    ] {
        assert_eq!(ledger.send(BANK, client, 0, operation), effect);
    }
}

#[test]
fn under_rules_5_a_notice_with_no_claims_uses_up_the_id_that_a_connector_claims() {
    let (hash, payment_id) = (PaymentId::from_name("A"), PaymentId::from_name("paid"));
    let (kind, to) = (NoticeKind::Recall, MemberId(2));
    let subject = Subject::Notice(kind, payment_id);
    let notice = Notice { to, payer: BANK, payment_id, kind, reason: None };
    let claim = |own| subject.claim(own).with_id(subject.alias_of_hash("A"));
    for (own, is_duplicate) in [(subject.message_id("A"), true), (hash, false)] {
        let mut ledger = Checked::under(RulesVersion::V5);
        assert_eq!(ledger.send(BANK, 0, 0, claim(own)), NEW);
        let effect = ledger.send(BANK, 0, 0, Operation::from(notice).with_id(hash));
        assert_eq!(effect == Effect::Duplicate, is_duplicate, "{effect:?}");
    }
}

#[test]
fn a_claim_from_before_rules_5_does_not_bar_its_own_notice() {
    let (hash, payment_id) = (PaymentId::from_name("A"), PaymentId::from_name("paid"));
    let (kind, to) = (NoticeKind::Recall, MemberId(2));
    let subject = Subject::Notice(kind, payment_id);
    let notice = Operation::from(Notice { to, payer: BANK, payment_id, kind, reason: None });
    for (client, is_duplicate) in [(0, false), (UNCLAIMING_CLIENT, true)] {
        let mut ledger = Checked::under(RulesVersion::V4);
        let claim = subject.claim(hash).with_id(subject.alias_of_hash("A"));
        assert_eq!(ledger.send(BANK, 0, 0, claim), NEW);
        let activate = Admin::ActivateRules { rules: RulesVersion::V5, without: [].into() };
        let activated = ledger.send(MemberId::OPERATOR, 1, 1, Operation::Admin(activate.into()));
        assert_eq!(activated, Effect::Recorded(Outcome::Settled));
        let effect = ledger.send(BANK, client, 0, notice.clone().with_id(hash));
        assert_eq!(effect == Effect::Duplicate, is_duplicate, "{effect:?}");
    }
}

#[test]
fn under_rules_5_a_notice_and_its_twin_under_the_common_id_bar_each_other() {
    let (own, payment_id) = (PaymentId::from_name("A"), PaymentId::from_name("paid"));
    let (kind, to) = (NoticeKind::Recall, MemberId::OPERATOR);
    let notice = Operation::from(Notice { to, payer: BANK, payment_id, kind, reason: None });
    let common = Subject::Notice(kind, payment_id).message_id(&own.to_string());
    for ways in [[(0, own), (FILE_CLIENT, common)], [(FILE_CLIENT, common), (0, own)]] {
        let mut ledger = Checked::under(RulesVersion::V5);
        let effects =
            ways.map(|(client, id)| ledger.send(BANK, client, 0, notice.clone().with_id(id)));
        assert_eq!(effects, [Effect::Recorded(Outcome::Settled), Effect::Duplicate]);
    }
}

#[test]
fn under_rules_5_a_recall_of_release_0_4_0_and_one_under_the_hash_of_its_text_bar_each_other() {
    let (kind, payment_id) = (NoticeKind::Recall, PaymentId::from_name("paid"));
    let notice = Notice { to: MemberId::OPERATOR, payer: BANK, payment_id, kind, reason: None };
    let details = Details::new(&br#"{"$iso20022":1,"CxlId":"A"}"#[..]).unwrap();
    let message = Operation::from(notice).with_details(details);
    let message =
        (UNCLAIMING_CLIENT, message.with_id(Subject::Notice(kind, payment_id).message_id("A")));
    let bare = (0, Operation::from(notice).with_id(PaymentId::from_name("A")));
    for ways in [[&message, &bare], [&bare, &message]] {
        let mut ledger = Checked::under(RulesVersion::V5);
        let effects = ways.map(|(client, it)| ledger.send(BANK, *client, 0, it.clone()));
        assert_eq!(effects, [Effect::Recorded(Outcome::Settled), Effect::Duplicate]);
    }
}
