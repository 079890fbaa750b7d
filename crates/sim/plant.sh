#!/bin/sh
# Shows that each checker catches a planted bug. Each bug is planted in a scratch copy of the
# workspace, so the product has no switch for it. Arguments name the bugs; the default is all.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)
scratch=${SCRATCH:-$root/target/planted-sim}
wanted=" $* "
missed=0

mkdir -p "$scratch"
rm -rf "$scratch/crates" "$scratch/contracts"
cp -RL "$root/Cargo.toml" "$root/Cargo.lock" "$root/crates" "$root/contracts" "$scratch"
cd "$scratch"

# change NAME FILE SED-SCRIPT fails if the bug is not wanted. It keeps the file as it was in sound.rs.
change() {
    case $wanted in "  " | *" $1 "*) ;; *) return 1 ;; esac
    cp "crates/$2" sound.rs
    sed "$3" sound.rs >"crates/$2"
    if cmp -s sound.rs "crates/$2"; then
        echo "$1: crates/$2 no longer has the line to change; update this script" >&2
        exit 1
    fi
}

# report NAME CATCHER PATTERN
report() {
    if found=$(grep -m 1 "$3" "$1.log"); then
        echo "$1: caught by ${found#FAILED }" | cut -c 1-150
    else
        echo "$1: NOT caught by $2; see $scratch/$1.log" >&2
        missed=1
    fi
}

# plant NAME CHECKER FILE SED-SCRIPT runs `count` seeds from `first`.
first=0 count=40000
plant() {
    change "$1" "$3" "$4" || return 0
    # Other checkers may see a bug far more often than the one that is named.
    for failures in 1 16 400; do
        cargo run --target-dir target -p marrowgate-sim --example sweep -- \
            $first --count $count --failures $failures >"$1.log" 2>&1 || true
        if grep -q "^FAILED seed [0-9]*: $2:" "$1.log"; then break; fi
    done
    cp sound.rs "crates/$3"
    report "$1" "$2" "^FAILED seed [0-9]*: $2:"
}

# direct NAME TEST FILE SED-SCRIPT is for a bug that seeds seldom meet.
direct() {
    change "$1" "$3" "$4" || return 0
    cargo test --target-dir target -p marrowgate-sim --test cluster "$2" >"$1.log" 2>&1 || true
    cp sound.rs "crates/$3"
    report "$1" "$2" "^test .*$2.* FAILED"
}

plant skipped-step P5Steps ledger/src/engine/steps.rs 's/live.progress.steps + 1)/live.progress.steps + 2)/'
plant repeated-step P5Steps ledger/src/engine/steps.rs 's/live.progress.steps + 1)/live.progress.steps)/'
plant early-write P2Landing ledger/src/engine/calls.rs \
    's/self.stage_credits(&mut execution.host.effects)?;/self.world.accounts.credit_all(std::mem::take(\&mut execution.host.effects.credits).merged())?;/'
plant dropped-waiting-call WaitingCalls ledger/src/engine/scheduler/release.rs '/block.park(parked, lane, Turn::UNFILED/d'
plant unkept-place WaitingCalls ledger/src/engine/scheduler/places.rs 's/if has_own_place(world, call.contract, call.sender)? {/if granted {/'
plant outbid-reservation P4Pace ledger/src/engine/scheduler/places.rs 's/is_unreserved: !is_reserved/is_unreserved: true/'
plant forgotten-contract-lock P3Lock ledger/src/world/mod.rs 's/Ok(!is_clear || self.lock(contract)?.is_some())/Ok(!is_clear)/'
plant starved-computation P4Pace ledger/src/engine/steps.rs 's/if live.group == due {/if false {/'
plant free-work P6OnePiece ledger/src/engine/steps.rs \
    's/self.end(&live.call, Entry::Updated, progress,/self.end(\&live.call, Entry::Updated, Progress { fuel: live.progress.fuel, ..progress },/'
plant reused-nonce P7Money ledger/src/engine/transactions.rs '/accounts.use_nonce(sender, nonce)?;/d'
plant unsynced-inbox Acknowledged replica/src/pool/inbox/journal.rs 's/self.appender.sync()?/self.appender.flush()?/'
plant unsynced-vote DoubleVote store/src/votes.rs 's/Ok(writer.sync()?)/Ok(writer.flush()?)/'
plant unsynced-final Served store/src/log/write.rs 's/^        appender.sync()?;$/appender.flush()?;/'
plant unchecked-steps VotingRules replica/src/chain/execute.rs \
    's/if begun.continuations() != block.continuations/if false/'
plant stranded-follower Progress replica/src/overlay/feed.rs '/&Message::UpToDate/d'
plant shut-window Throughput replica/src/pool/window.rs \
    's/self.size_bytes.saturating_sub(cut_bytes).max(least_bytes)/if self.latest_ms > 1_000 { 1 } else { & }/; s/self.quickest_ms.min(took_ms), took_ms/self.quickest_ms.min(took_ms), self.latest_ms.max(took_ms)/'
plant rechecked-batches Recovery replica/src/pool/verify.rs '/self.checked.add(&self.batches_to_check/d'
plant stale-feed Wire replica/src/overlay/feed.rs 's/it.hash() == certificate.block.hash/tree.trunk.confirmed().block == certificate.block/'
plant skipped-replay Halt replica/src/chain/recovery.rs 's/block, transactions)/block, transactions.skip(1))/'
plant forgotten-vote-lock VotingRules consensus/src/rules.rs \
    's/= proposed.parent.round >= soft_lock.round/= true/'
plant low-majority Confirmed types/src/committee.rs 's|^    producers / 2 + 1|producers.div_ceil(2)|'
plant low-final-quorum P1Agreement types/src/committee.rs 's|2 \* producers / 3 + 1|producers / 2 + 1|'

# The rules of recovery, which only the stories reach.
first=5000000 count=4000
plant trusted-without-mark Served store/src/trust.rs 's/if !record.is_behind() && votes.marks.is_expected/if false \&\& votes.marks.is_expected/'
plant vote-without-card Served store/src/trust/card.rs 's/let record = if has_card {/let record = if true {/'
plant card-of-a-snapshot Served store/src/trust/card.rs 's/match drawn.marks == marks.digest() {/match true {/'
plant blank-cards-count Lossless replica/src/restart/card.rs 's/lock: is_sound.then(/lock: (is_sound || true).then(/'
plant any-card-as-base Kept replica/src/restart/assemble.rs 's/eligible.retain(|(it, voters)| counts(/eligible.truncate(1); &/'
plant discarded-blocks-stay Stray replica/src/restart/join.rs 's/fits.then_some(())/(fits || true).then_some(())/; s/|| is_change && fork.is_some_and/|| false \&\& fork.is_some_and/'
plant unheard-followers Progress replica/src/replica/stall.rs 's/Past::Single => self.has_old_disk() ||.*/Past::Single => false,/'
plant doubted-handovers Stuck replica/src/replica/succession.rs 's/_ if self.past == Past::Single => return true/_ if self.past == Past::Single => return false/'
plant cards-of-a-minority Runbook replica/src/restart/assemble.rs 's/if found < needed {/if found < 1 {/'
first=6000000
plant discarded-unasked Lossless replica/src/restart/join.rs 's/if sets_aside && !config/if false \&\& !config/'
plant dropped-change Lossless replica/src/restart/assemble.rs 's/if dropped.is_some() && /if false \&\& /'
direct unlogged-certificates commits_each_block_as_it_runs_it replica/src/chain/execute.rs \
    's/self.tree.allows_vouching() && is_of_epoch/false \&\& is_of_epoch/'
direct window-without-certificates commits_a_window_at_a_time replica/src/chain/commit.rs 's/.or(self.execution.window_end)//'
direct base-out-of-reach far_beyond_any_that_has_run replica/src/sync/fetch.rs 's/has_failed && /false \&\& /'
direct ignored-bucket waits_if_its_backup_is_ahead store/src/trust.rs 's/(start.is_behind_backup, Sign/(false, Sign/'
direct no-opening-quorum a_lossless_restart_makes_no_block consensus/src/machine/recovering.rs \
    's/(joined < needed).then_some/(joined < needed - 1).then_some/'
direct card-outlives-a-start a_start_voids_a_card replica/src/replica/mod.rs '/void_card(&\*disk)?;/d'
direct unopened-timeline-vouches cannot_vouch_for_the_one_before replica/src/restart/assemble.rs \
    's/== \[old.timeline(); 2\]/!= [Timeline(marrowgate_types::Hash([1; 32])); 2]/'
direct unmet-rival are_asked_about_the_timeline replica/src/restart/assemble.rs 's/if met.is_empty() && /if /'
direct restore-past-the-base is_restored_only_up_to_the_base archive/src/backup/source.rs \
    's/if last == self.last_known() {/if true {/'
direct unmarked-card a_card_gives_one_vote store/src/trust/card.rs 's/if !votes.marks.has_outside {/if false {/'
direct ready-before-the-base is_not_ready_until_it_has_that replica/src/freshness/readiness.rs \
    '/&& reached(confirmed, around.base)/d'
exit $missed
