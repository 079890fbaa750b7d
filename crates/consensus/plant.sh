#!/bin/sh
# Shows that the tests notice when a rule is missing. Each bug is planted in a scratch copy of the
# crate, so the product has no switch for it. Arguments name the bugs to plant; the default is all.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)
scratch=$root/target/planted
wanted=" $* "
missed=0

# plant NAME FILE SED-SCRIPT TEST-TARGET TEST EXPECTED-FAILURE
plant() {
    case $wanted in "  " | *" $1 "*) ;; *) return 0 ;; esac
    rm -rf "$scratch/crates/consensus"
    mkdir -p "$scratch/crates"
    sed 's|^members = .*|members = ["crates/*"]|' "$root/Cargo.toml" >"$scratch/Cargo.toml"
    cp "$root/Cargo.lock" "$scratch"
    if ! diff -r "$root/crates/types" "$scratch/crates/types" >/dev/null 2>&1; then
        rm -rf "$scratch/crates/types"
        cp -RL "$root/crates/types" "$scratch/crates"
    fi
    cp -RL "$root/crates/consensus" "$scratch/crates"
    # The check of restarts would report a fork before the check that is named below.
    search=crates/consensus/tests/model/search.rs
    sed '/timelines::check_restarts/s/?/.unwrap_or_default()/' "$root/$search" >"$scratch/$search"
    source=crates/consensus/src/$2
    sed "$3" "$root/$source" >"$scratch/$source"
    if cmp -s "$root/$source" "$scratch/$source"; then
        echo "$1: $source no longer has the line to change; update this script" >&2
        exit 1
    fi
    log=$scratch/$1.log
    cargo test --manifest-path "$scratch/Cargo.toml" --target-dir "$scratch/target" \
        -p marrowgate-consensus --test "$4" -- --include-ignored "$5" >"$log" 2>&1 || true
    found=$(grep -m 1 -o "$6.*" "$log") || { echo "$1: NOT caught; see $log" >&2; missed=1; return; }
    echo "$1: caught $(grep -o 'after [0-9]* steps' "$log" || true): $found" | cut -c 1-110
}

plant soft-lock rules.rs 's/= proposed.parent.round >= soft_lock.round/= true/' \
    model confirmed_blocks_agree 'conflicting Confirm'
plant hard-lock rules.rs '/raise(&mut record.hard_lock, anchor)/d' \
    model final_blocks_agree_when_a_liar 'conflicting Finalize'
plant restart-rule record.rs 's/behind: true/behind: false/' \
    model a_wiped_producer_never 'a double vote'
plant floor restart.rs 's/= (horizon, false, false)/= (Round::ZERO, false, false)/' \
    committee crashes_partitions 'voted again'
plant remembered-asks machine/rounds.rs '/self.record.reach = /d' \
    model a_wiped_producer_never 'counterexample'
plant adopted-locks restart.rs '/raise(&mut record.soft_lock, lock)/d' \
    committee a_wiped_producer_obeys 'panicked'
plant conflict-exception rules.rs 's/= past_soft_lock || .*/= past_soft_lock;/' \
    committee a_soft_lock_yields 'panicked'
plant saved-locks machine.rs \
    's/Save(self.record.clone())/Save(Record { soft_lock: None, ..self.record.clone() })/' \
    model a_restart_undoes_nothing 'conflicting Confirm'
plant early-vote machine.rs \
    's/self.record.last_vote = Some(vote);/& self.actions.push(Action::Broadcast(Message::Vote(vote)));/;
     /self.actions.extend(votes.iter/d' \
    committee all_producers_restart 'sent before it was saved'
plant copies record.rs '/fn copied/,/}/s/behind: true/behind: false/' \
    model a_copy_votes_only 'a double vote'
plant copies-as-witnesses machine/inbound.rs '/fn on_challenge/,/Forgotten/s/if self.record.behind/if false/' \
    model copies_are_no_witnesses 'counterexample'
plant backed-anchors certified.rs 's/let counts = backed || .*/let counts = backed || true;/' \
    model of_three_an_old_disk 'conflicting Finalize'
plant sure-backers machine/recovering.rs 's/is_thin && self.restart.is_sure()/is_thin/' \
    model of_three_an_old_disk 'conflicting Finalize'
plant thin-recovery restart.rs 's/record.unproven || is_thin;/record.unproven || is_thin \&\& false;/' \
    model of_three_an_old_disk 'conflicting Finalize'
plant votes-on-their-way restart.rs 's/State::Trusting | State::Recovered(_))/State::Waiting(_) | &/' \
    model in_a_later_round 'conflicting Finalize'

# Bugs that act only while a producer lingers.
plant lingering-vote machine.rs \
    's/self.lingers(block.round) {/& let vote = self.signer.vote(self.committees.chain(), phase, block, self.me);\
     self.actions.push(Action::Broadcast(Message::Vote(vote)));/' \
    model a_crash_while_lingering_undoes 'a double vote'
plant lingering-lock machine.rs 's/self.lingers(block.round) {/& self.record.soft_lock = None;/' \
    model three_linger_over 'conflicting Confirm'

# The rules of a handover, in the order of machine/handover.rs.
plant founders-quorum machine/inbound.rs 's/committees.of(block.round)/committees.of(Round::ZERO)/' \
    committee all_of_seven_are_replaced 'panicked'
plant founders-keys message.rs 's/Ok(committees.of(round)/Ok(committees.of(Round::ZERO)/' \
    committee a_key_counts_only 'panicked'
plant asked-handover restart.rs 's/match answer.reach >= handover/match false/' \
    model wiped_in_a_handover_never 'counterexample'
plant unseen-handover restart.rs 's/true => committees.of(handover).*/true => Some(handover),/' \
    model a_wiped_founder 'counterexample'
plant carried-locks machine/rounds.rs \
    's/self.retire_if_unseated();/& (self.record.soft_lock, self.record.hard_lock) = (None, None);/' \
    model a_newcomer_without_locks 'conflicting'
plant one-seat ../../types/src/committee.rs \
    's/next.ids.remove(position);/& if next.ids.len() > 1 { next.ids.remove(position); }/' \
    model a_leaver_takes_no_block 'conflicting'
plant old-witnesses restart.rs 's/counts = self.active.iter()/&.rev().take(1)/' \
    model wiped_in_a_handover_never 'counterexample'
plant new-witnesses restart.rs 's/counts = self.active.iter()/&.take(1)/' \
    model a_wiped_founder 'counterexample'
plant leavers-floor machine/handover.rs '/self.record.floor = /d' \
    model a_leaver_takes_no_block 'a vote by a producer'
plant unseated-votes rules.rs 's/ && has_seat(round)/ \&\& (has_seat(round) || true)/' \
    model a_newcomer_without_locks 'panicked'

# Vouching for blocks that have not been run.
plant vouched-unlogged rules.rs 's/ && self.chain.may_vouch(block)//' \
    model laggards_undo_no_confirmed 'it vouches for what it has not logged'
plant vouched-in-handover rules.rs 's/is_settled && //' \
    model nobody_vouches_in 'it vouches in a handover'
plant vouched-against-own-root rules.rs 's/=> block == \*wanted,/=> block.hash == wanted.hash,/' \
    model a_byzantine_majority 'a vote against its own root'
plant vouched-on-too-few certified.rs '/Phase::Prepare if/,/}/s/committee.majority()/& - 1/' \
    model fewer_than_a_majority 'a false root is certified'
exit $missed
