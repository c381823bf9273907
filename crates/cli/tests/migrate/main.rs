//! `kestrel migrate`, `audit` and `restore` on files that release 0.1.0 really wrote.
//!
//! `fixtures/make.py` says what each fixture holds.

mod fixture;

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use fixture::{Fixture, config, start};
use kestrel_lab::cluster::copy_dir;
use kestrel_store::{History, HistoryOptions, RealDisk, history::SegmentFiles};
use kestrel_types::{Height, ReplicaId};
use serde_json::{Value, json};

const MIGRATE: &str = "migrate --dir .";

/// Checks the old answers, and then that the ledger goes on, and can be backed up, archived and audited.
fn check_ledger(fixture: &Fixture) -> Result<()> {
    fixture.wait_until_healthy()?;
    fixture.check_answers()?;
    for line in ["hold confirm 1 --as 1", "transfer --from 10 --to 20 --amount 5 --as 1"] {
        assert_eq!(fixture.run(line)?["verdict"], "settled", "{line}");
    }
    fixture.run("backup --out ../after --as 0")?;
    let audit = fixture.run("audit ../after")?;
    assert_eq!((&audit["first_height"], &audit["missing"]), (&json!(1), &json!([])));
    fixture.run("member keys add 0 --archiver")?;
    fixture.run("archive --once --to ../archive")?;
    assert_eq!(fixture.run("audit ../archive")?["first_height"], 1);
    let archived = fixture.run("archive statement 20 --from ../archive")?;
    assert_eq!(
        archived["closing_balance"],
        fixture.run("balance 20 --as 0")?["account"]["balance"]
    );
    Ok(())
}

#[test]
fn a_stopped_cluster_gives_the_same_answers_and_goes_on() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    assert_eq!(fixture.refuse(&start(0), "kestrel migrate")?, Some(78));
    fixture.refuse(&format!("salvage {}", config(0)), "kestrel migrate")?;
    assert_eq!(fixture.run(MIGRATE)?["converted"], json!([0, 1, 2]));
    fixture.start(0..3)?;
    check_ledger(&fixture)?;
    for name in ["1-1", "1-2", "2-3", "2-7", "balance"] {
        fixture.run(&format!("verify ../receipt-{name}.json"))?;
    }
    fixture.fail("balance 40 --key keys/spare.key", "revoked")?;
    fixture.fail(MIGRATE, "a running replica")?;

    // An audit executes the old blocks, the migration and the new blocks as one chain.
    fixture.run("backup --out ../next --after ../increment --as 0")?;
    assert_eq!(fixture.run("audit ../full ../increment ../next")?["executed_after"], 0);

    let balance = fixture.run("balance 20 --as 2")?["account"]["balance"].clone();
    fixture.kill_all();
    let files = fixture.files()?;
    assert_eq!(fixture.run(MIGRATE)?["converted"], json!([]));
    assert_eq!(
        fixture.run(&format!("migrate apply migration {}", config(0)))?["converted"],
        json!([])
    );
    assert!(fixture.files()? == files, "a second migration changed a file");

    fs::remove_dir_all(fixture.path("replica-2/data"))?;
    fixture.start(0..3)?;
    fixture.wait_until_healthy()?;
    assert_eq!(fixture.run("balance 20 --as 2")?["account"]["balance"], balance);
    Ok(())
}

/// Follows "Requiring signatures" in docs/signing.md.
#[test]
fn a_migrated_ledger_moves_to_signatures_and_orders() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    fixture.wait_until_healthy()?;
    let settle = |line: &str| {
        fixture.run(line).map(|answer| assert_eq!(answer["verdict"], "settled", "{line}"))
    };
    settle("member keys add 0 --signing --out operator.key")?;
    for (member, role) in [(1, "full"), (0, "approver")] {
        let made = fixture.run(&format!("key new {member} --id 1000 --out {role}.key"))?;
        let key = made["registration"].as_str().context("it is text")?;
        let add = format!("member keys add {member} --role {role} --registration {key}");
        settle(&format!("{add} --key operator.key"))?;
    }
    settle("member keys add 0 --archiver --key operator.key")?;
    settle("policy require-signatures --approvals 1 --key operator.key")?;

    let pay = "transfer --from 10 --to 20 --amount 5";
    fixture.fail(&format!("{pay} --as 1"), "requires a signing key")?;
    settle(&format!("{pay} --key full.key"))?;
    fixture.run(
        "account issue 20 --amount 5 --reference in --propose order.json --key operator.key",
    )?;
    fixture.run("order approve order.json --key approver.key")?;
    settle("order submit order.json --key operator.key")?;
    fixture.run("archive --once --to ../archive")?;
    assert_eq!(fixture.run("audit ../archive")?["first_height"], 1);
    Ok(())
}

/// The fixture's last block placed this hold for five seconds, long ago by the date.
#[test]
fn a_hold_lasts_for_all_the_time_that_it_had_left() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    fixture.run(MIGRATE)?;
    let started = Instant::now();
    fixture.start(0..3)?;
    fixture.wait_until_healthy()?;
    while fixture.run("balance 30 --as 3")?["account"]["held"] == "1" {
        assert!(started.elapsed() < Duration::from_secs(120), "the hold never ends");
        sleep(Duration::from_millis(100));
    }
    assert!(started.elapsed() >= Duration::from_secs(5), "the hold ended early");
    Ok(())
}

#[test]
fn a_cluster_that_was_killed_under_load_keeps_every_acknowledged_payment() -> Result<()> {
    let mut fixture = Fixture::unpack("killed")?;
    fs::remove_dir_all(fixture.path("replica-0/data"))?;
    fixture.run(MIGRATE)?;
    fixture.start(0..7)?;
    check_ledger(&fixture)
}

/// Surveys these replicas, and makes a plan on the first of them that has the best log.
fn plan(fixture: &Fixture, ids: &[u8], options: &str, out: &str) -> Result<Value> {
    for id in ids {
        fixture.run(&format!("migrate survey {} --out {id}.json {options}", config(*id)))?;
    }
    plan_from_surveys(fixture, ids, out)
}

fn plan_from_surveys(fixture: &Fixture, ids: &[u8], out: &str) -> Result<Value> {
    let surveys = String::from_iter(ids.iter().map(|id| format!(" {id}.json")));
    let on = |id: &u8| fixture.run(&format!("migrate plan {} --out {out} {surveys}", config(*id)));
    let is_elsewhere = |it: &anyhow::Error| it.to_string().contains("plan on replica");
    ids.iter().map(on).find(|it| !it.as_ref().is_err_and(is_elsewhere)).context("none can plan")?
}

#[test]
fn separate_machines_follow_one_plan_and_a_dead_one_follows_later() -> Result<()> {
    let (mut fixture, alive) = (Fixture::unpack("killed")?, [0, 3, 5, 6]);
    let refusal = |ids, options| plan(&fixture, ids, options, "plan").unwrap_err().to_string();
    assert!(refusal(&alive[..3], "--vouch").contains("sound log"));
    assert!(refusal(&alive, "").contains("--vouch"));
    plan(&fixture, &alive, "--vouch", "plan")?;
    // Equal surveys make equal plans. This is what a later election would have left.
    let mut survey: Value = serde_json::from_slice(&fs::read(fixture.path("0.json"))?)?;
    survey["term"] = json!(1000);
    fs::write(fixture.path("0.json"), survey.to_string())?;
    plan_from_surveys(&fixture, &alive, "another")?;
    for id in alive {
        fixture.run(&format!("migrate apply plan {} --vouch", config(id)))?;
    }
    fixture.refuse(&format!("migrate apply another {}", config(0)), "another plan")?;
    fs::write(fixture.path("another/plan.blocks"), "cut short")?;
    fixture.refuse(&format!("migrate apply another {}", config(1)), "no whole plan")?;
    fixture.start(alive)?;
    fixture.check_answers()?;

    for id in [1, 2, 4] {
        fixture.fail(&start(id), "kestrel migrate")?;
        fixture.run(&format!("migrate apply plan {}", config(id)))?;
        fixture.start([id])?;
    }
    check_ledger(&fixture)
}

/// Cutting the logs short and then putting them back stands for a cluster that ran once more.
#[test]
fn a_plan_is_refused_by_a_replica_that_has_run_since_its_survey() -> Result<()> {
    let fixture = Fixture::unpack("stopped")?;
    let mut later = fixture.files()?;
    later.retain(|path, _| path.parent().is_some_and(|it| it.ends_with("data")));
    for (path, bytes) in &later {
        if path.ends_with("log-00000000000000000000") {
            fs::write(path, &bytes[..4000])?;
        }
    }
    fixture.refuse(MIGRATE, "holds a final block that no sound log has")?;
    later
        .keys()
        .filter(|it| !it.ends_with("log-00000000000000000000"))
        .try_for_each(fs::remove_file)?;
    plan(&fixture, &[0, 1, 2], "", "plan")?;
    later.iter().try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    fixture.refuse(&format!("migrate apply plan {}", config(1)), "has run since")?;
    Ok(())
}

#[test]
fn overwriting_the_plan_changes_no_replica() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    fixture.run(MIGRATE)?;
    let genesis = fs::read(fixture.path("replica-0/genesis.snapshot"))?;
    for file in fs::read_dir(fixture.path("migration"))? {
        fs::write(file?.path(), "shredded")?;
    }
    assert!(fs::read(fixture.path("replica-0/genesis.snapshot"))? == genesis);
    fixture.start(0..3)?;
    check_ledger(&fixture)
}

#[test]
fn a_cluster_that_has_lost_most_disks_is_refused() -> Result<()> {
    let fixture = Fixture::unpack("stopped")?;
    fs::remove_dir_all(fixture.path("replica-0/data"))?;
    for id in 1..3 {
        fs::remove_dir_all(fixture.path(&format!("replica-{id}/data")))?;
        fixture.refuse(MIGRATE, "kestrel recover")?;
    }
    Ok(())
}

/// A directory in the place of a file stops the migration at the step that writes that file.
#[test]
fn a_migration_that_is_interrupted_at_each_step_is_finished_by_the_next() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    let names = fs::read_dir(fixture.path("replica-1/data"))?.flatten().map(|it| it.file_name());
    let snapshot = names.max().context("the replica has files")?;
    for obstacle in [
        "migration/plan.json.draft",
        "replica-1/data/snapshot-18446744073709551615.draft",
        "replica-1/data/format1-log-00000000000000000000",
        &format!("replica-1/data/format1-{}", snapshot.display()),
        "replica-1/format1-genesis.snapshot.draft",
        "replica-1/genesis.snapshot.draft",
    ] {
        fs::create_dir_all(fixture.path(obstacle))?;
        fixture.fail(MIGRATE, "directory")?;
        fs::remove_dir(fixture.path(obstacle))?;
        assert_eq!(fixture.refuse(&start(1), "kestrel migrate")?, Some(78), "{obstacle}");
    }
    assert_eq!(fixture.run(MIGRATE)?["converted"], json!([1, 2]));
    fixture.start(0..3)?;
    check_ledger(&fixture)
}

#[test]
fn files_that_were_set_aside_before_are_not_replaced() -> Result<()> {
    let fixture = Fixture::unpack("stopped")?;
    let kept = ["data/format1-log-00000000000000000000", "format1-genesis.snapshot"]
        .map(|name| fixture.path("replica-0").join(name));
    kept.iter().try_for_each(|path| fs::write(path, "the last copy"))?;
    fixture.run(MIGRATE)?;
    for path in kept {
        assert!(fs::read(&path)? == b"the last copy", "{} was replaced", path.display());
    }
    Ok(())
}

#[test]
fn blocks_that_only_one_log_still_holds_reach_the_history() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    for path in fixture.files()?.into_keys() {
        let name = path.to_string_lossy();
        if name.ends_with(".blocks") || name.contains("replica-2/data/snapshot-") {
            fs::remove_file(&path)?;
        }
    }
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    check_ledger(&fixture)
}

#[test]
fn old_data_that_is_put_back_is_converted_again_and_catches_up() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    let (data, copy) = (fixture.path("replica-0/data"), fixture.path("copy"));
    copy_dir(&data, &copy)?;
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    let pay = "transfer --from 30 --to 11 --amount 99999999 --client 9 --seq 1 --as 3";
    let answer = fixture.run(pay)?;
    fixture.kill_all();
    fs::remove_dir_all(&data)?;
    fs::rename(copy, data)?;
    fixture.refuse(&start(0), "kestrel migrate")?;
    assert_eq!(fixture.run(MIGRATE)?["converted"], json!([0]));
    fixture.start(0..3)?;
    assert_eq!(fixture.run(pay)?, answer);
    check_ledger(&fixture)
}

#[test]
fn a_recovered_cluster_keeps_its_timeline() -> Result<()> {
    let mut fixture = Fixture::unpack("recovered")?;
    fs::remove_dir_all(fixture.path("replica-1/data"))?;
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    check_ledger(&fixture)?;
    // The profile names the timeline, and so refuses a proof of any other.
    fs::write(fixture.path("proof.json"), fixture.run("balance 10 --proof --as 1")?.to_string())?;
    for proof in ["proof.json", "../receipt-1-1.json", "../receipt-2-1.json"] {
        fixture.run(&format!("verify {proof}"))?;
    }
    Ok(())
}

#[test]
fn a_restored_cluster_keeps_the_history_that_it_inherited() -> Result<()> {
    let mut fixture = Fixture::unpack("restored")?;
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    check_ledger(&fixture)
}

#[test]
fn history_that_had_expired_is_below_the_floor_and_all_the_rest_is_kept() -> Result<()> {
    let mut fixture = Fixture::unpack("expired")?;
    let paths = fixture.files()?.into_keys().map(|path| path.display().to_string());
    let expired = paths.filter_map(|it| it.split_once("history-floor-")?.1.parse::<u64>().ok());
    let expired = std::collections::BTreeSet::from_iter(expired);
    assert!(expired.len() > 1 && !expired.contains(&0), "retention was even: {expired:?}");
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    fixture.wait_until_healthy()?;
    fixture.check_answers()?;
    let backup = fixture.run("backup --out ../after --as 0")?;
    assert_eq!(backup["first_height"].as_u64(), expired.first().map(|last| last + 1));
    assert_eq!(backup["whole"], true);
    fixture.kill_all();
    for id in 0..3 {
        let disk = RealDisk::new(fixture.path(&format!("replica-{id}/data")))?;
        let extent = History::open(disk, HistoryOptions::default())?.reader().extent();
        assert_eq!(
            (json!(extent.oldest), extent.missing_blocks),
            (backup["first_height"].clone(), 0)
        );
    }
    Ok(())
}

/// Replica 0 kept more than replica 1. With its oldest segment alone, it stands for one that was long down.
#[test]
fn the_blocks_below_those_that_expired_while_a_replica_was_down_reach_a_backup() -> Result<()> {
    let mut fixture = Fixture::unpack("expired")?;
    fs::remove_dir_all(fixture.path("replica-2/data"))?;
    let mut segments = fixture.files()?;
    segments.retain(|path, _| {
        let name = path.to_string_lossy();
        name.contains("replica-0/") && name.ends_with(".blocks")
    });
    segments.pop_first().context("the replica has a history")?;
    segments.keys().try_for_each(fs::remove_file)?;
    let oldest =
        SegmentFiles::list(&RealDisk::new(fixture.path("replica-0/data"))?)?.remove(0).heights;
    fixture.run(MIGRATE)?;
    fixture.start(0..3)?;
    let backup = fixture.run("backup --out ../holed --as 0 --accept-missing")?;
    assert_eq!(backup["first_height"], json!(oldest.start()));
    let [[first, last]]: [[Height; 2]; 1] = serde_json::from_value(backup["missing"].clone())?;
    assert_eq!(first, oldest.end().next());
    fixture.run(&format!(
        "floor raise --as 0 --to {} --kept-in ../holed --give-up {first}-{last}",
        last.next()
    ))?;
    fixture.wait_until_healthy()?;
    fixture.check_answers()?;
    assert_eq!(fixture.run("backup --out ../after --as 0")?["whole"], true);
    Ok(())
}

fn bootstrap_and_open(fixture: &mut Fixture) -> Result<()> {
    fixture.spawn(0..3)?;
    fixture.run("bootstrap --dir .")?;
    fixture.run("open --dir .")?;
    fixture.confirm_date()
}

#[test]
fn a_cluster_that_was_never_started_is_bootstrapped_afterwards() -> Result<()> {
    let mut fixture = Fixture::unpack("unstarted")?;
    fixture.refuse(&start(0), "kestrel migrate")?;
    fixture.run(MIGRATE)?;
    bootstrap_and_open(&mut fixture)?;
    check_ledger(&fixture)
}

#[test]
fn an_old_backup_and_its_increment_are_audited_and_restored() -> Result<()> {
    let mut fixture = Fixture::unpack("stopped")?;
    let audit = fixture.run("audit ../full ../increment")?;
    assert_eq!(audit["executed_after"], 0);
    assert_ne!(fixture.run("audit ../increment --from-snapshot")?["executed_after"], 0);
    let port = fixture.ports.addresses(ReplicaId(0)).peers.port();
    fixture.run(&format!(
        "restore ../full ../increment --dir ../new --replicas 3 --base-port {port} --give-up-after {}", audit["height"]
    ))?;
    let cluster = fixture.path(".").canonicalize()?;
    for key in (1..=4).map(|member| format!("keys/member-{member}.key")) {
        fs::copy(cluster.join(&key), cluster.with_file_name("new").join(&key))?;
    }
    fs::remove_dir_all(&cluster)?;
    fs::rename(cluster.with_file_name("new"), &cluster)?;
    bootstrap_and_open(&mut fixture)?;
    check_ledger(&fixture)
}
