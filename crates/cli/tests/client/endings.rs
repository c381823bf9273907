//! Whatever a command has sent ends as settled, refused, or unknown with its number.

use std::{
    fs,
    io::{self, BufRead, BufReader, PipeWriter},
    process::Stdio,
};

use kestrel_lab::cluster::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    FUNDS,
    commands::{command, kestrel, numbers},
    launch, spec,
};

const PAY: &str = "transfer --from 10 --to 20 --amount 1";

fn broken_pipe() -> PipeWriter {
    io::pipe().unwrap().1
}

#[tokio::test]
async fn the_exit_code_tells_of_the_request_even_if_no_output_can_be_written() {
    let cluster = launch(1).await;
    let output = command(&cluster, PAY).stdout(broken_pipe()).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(0), "{said}");
    assert!(said.contains("settled at") && said.contains("--seq 1"), "{said}");

    for (words, code) in
        [(PAY, 0), ("hold release 1", 3), ("rules activate 5", 3), ("balance 30", 1)]
    {
        let status = command(&cluster, words).stdout(broken_pipe()).stderr(broken_pipe()).status();
        assert_eq!(status.unwrap().code(), Some(code), "{words}");
    }
    assert_eq!(kestrel(&cluster, "balance 10").1["account"]["balance"], (FUNDS - 2).to_string());
}

#[tokio::test]
async fn a_command_that_is_stopped_while_it_waits_gives_unknown_and_its_number() {
    for signals in [&[Signal::INT][..], &[Signal::TERM], &[Signal::HUP, Signal::QUIT]] {
        // A request takes an hour, and the read that finds it a number takes no time.
        let slow = spec(1).set("execution.slowdown_ns=3600000000000");
        let cluster = Cluster::launch(slow).await.unwrap();
        let mut paying = command(&cluster, PAY);
        let mut paying = paying.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(paying.stderr.take().unwrap()).lines().map(Result::unwrap);
        let note = notes.find(|line| line.contains("the answer to")).unwrap();
        signals.iter().for_each(|it| kill_process(Pid::from_child(&paying), *it).unwrap());

        let output = paying.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(5), "{signals:?}");
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(json["verdict"], "unknown");
        assert!(note.contains(&numbers(&json)));
    }
}

#[tokio::test]
async fn a_payment_that_is_run_again_after_an_unknown_outcome_is_paid_once() {
    for signal in [Signal::INT, Signal::KILL] {
        // The command says what it waits for after two seconds, and the answer takes four.
        let slow = spec(1).set("execution.slowdown_ns=4000000000");
        let cluster = Cluster::launch(slow).await.unwrap();
        let mut first = command(&cluster, PAY);
        let mut first = first.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(first.stderr.take().unwrap()).lines().map(Result::unwrap);
        notes.find(|line| line.contains("the answer to")).unwrap();
        kill_process(Pid::from_child(&first), signal).unwrap();
        assert!(!first.wait().unwrap().success());

        let (exit, json) = kestrel(&cluster, PAY);
        assert_eq!(exit, 1, "{json}");
        let (_, options) = json["error"].as_str().unwrap().split_once("command with ").unwrap();
        let (options, _) = options.split_once('.').unwrap();
        assert_eq!(kestrel(&cluster, &format!("{PAY} {options}")).0, 0);
        assert_eq!(
            kestrel(&cluster, "balance 10").1["account"]["balance"],
            (FUNDS - 1).to_string()
        );

        assert_eq!(kestrel(&cluster, PAY).0, 0, "after an outcome, it is a new payment");
        assert_eq!(
            kestrel(&cluster, "balance 10").1["account"]["balance"],
            (FUNDS - 2).to_string()
        );
    }
}

#[tokio::test]
async fn an_issue_needs_a_name_and_is_paid_once_under_it() {
    let cluster = launch(1).await;
    let issue = |more: &str| kestrel(&cluster, &format!("account issue 10 --amount 5{more}")).0;
    assert_eq!([issue(""), issue(" --reference in --client 7 --seq 0")], [1, 1]);
    for name in [" --reference in", " --client 7 --seq 0"] {
        assert_eq!([issue(name), issue(name)], [0, 0]);
    }
    assert_eq!(kestrel(&cluster, "balance 10").1["account"]["balance"], (FUNDS + 10).to_string());
}

#[tokio::test]
async fn a_withdrawal_needs_a_name_and_is_paid_once_under_it() {
    let cluster = launch(1).await;
    assert_eq!(kestrel(&cluster, "withdraw 10 --amount 5").0, 1);
    let [first, second] =
        [(); 2].map(|()| kestrel(&cluster, "withdraw 10 --amount 5 --reference out").1);
    assert_eq!((&second["verdict"], &second["height"]), (&first["verdict"], &first["height"]));
    assert!(first["note"].is_null() && second["note"].to_string().contains("already decided"));
    assert_eq!(kestrel(&cluster, "withdraw 10 --amount 6 --reference out").0, 4);
    assert_eq!(kestrel(&cluster, "balance 10").1["account"]["balance"], (FUNDS - 5).to_string());
}

#[tokio::test]
async fn a_command_of_several_requests_needs_no_number_but_its_own() {
    let cluster = launch(1).await;
    assert_eq!(kestrel(&cluster, "hold reserve 1 --from 10 --to 20 --amount 1").0, 0);
    for words in
        ["member release-holds 1 --client 7 --seq 1", "member add 9 --name N --client 7 --seq 2"]
    {
        let output = command(&cluster, words).env("XDG_STATE_HOME", "/dev/null").output().unwrap();
        assert_eq!(output.status.code(), Some(0), "{output:?}");
    }
}

#[tokio::test]
async fn a_command_that_fails_after_its_first_request_says_what_has_settled() {
    let cluster = launch(1).await;
    let (file, add) = (cluster.dir().join("nine.key"), "member add 9 --name Nine");
    fs::write(&file, "no key").unwrap();
    let (exit, json) = kestrel(&cluster, &format!("{add} --out {}", file.display()));
    assert_eq!(exit, 1);
    let (_, number) = json["error"].as_str().unwrap().split_once("settled under ").unwrap();
    let (number, _) = number.split_once(',').unwrap();

    assert_eq!(kestrel(&cluster, &format!("{add} {number}")).0, 0);
    assert_eq!(kestrel(&cluster, "member show 9").1["member"]["keys"], serde_json::json!([1]));
}
