//! A few hundred seeds, every seed that ever failed, and the same run from the same seed.

use std::{collections::BTreeMap, thread};

use baton_simulator::{
    CONSORTIUM_SEEDS, CREW_SEEDS, DEFAULT_SEEDS, FIRST_AMENDED_SEED, FIRST_BETTING_SEED,
    FIRST_CLOCK_SEED, FIRST_CROWDED_SEED, FIRST_DIVIDED_SEED, FIRST_LONG_SEED,
    FIRST_REPORTING_SEED, FIRST_SKETCHING_SEED, FIRST_STALLED_LINKS_SEED, FIRST_STALLED_SEED,
    FIRST_STANDBY_SEED, FIRST_SUCCESSOR_SEED, FIRST_TOWN_SEED,
    LinkSizes::{self, AsDeclared, AsDemanded, AsDrawn},
    MERGING_SEEDS, Plot, SOLO_SEEDS, Summary, plot_of, retake, simulate, sweep,
};

/// `journal/bugs.md` says what each found. Any change to the system or to the draws can steer a
/// seed away from its bug, so these are a cheap second look, and no substitute for a long sweep.
const ONCE_FAILED: &[u64] = &[
    161,
    187,
    215,
    479,
    608,
    834,
    1_003,
    1_115,
    1_245,
    1_356,
    1_361,
    2_346,
    2_572,
    3_126,
    4_853,
    4_861,
    4_969,
    6_764,
    8_015,
    102_471,
    106_582,
    107_240,
    107_784,
    123_322,
    126_773,
    200_057,
    410_358,
    1_005_345,
    1_022_007,
    1_024_192,
    1_024_534,
    1_025_032,
    1_034_821,
    1_036_208,
    1_046_970,
    1_050_254,
    1_072_407,
    1_072_711,
    1_080_119,
    1_082_452,
    1_094_975,
    1_096_567,
    1_101_792,
    1_162_762,
    2_069_317,
    2_092_043,
    3_024_556,
    3_085_631,
    3_090_814,
    4_014_877,
    4_088_756,
    5_001_836,
    5_002_363,
    5_104_162,
    5_105_082,
    5_107_135,
    5_109_267,
    5_139_656,
    5_270_391,
    5_271_554,
    7_012_037,
    7_051_602,
    7_119_013,
    7_133_581,
    7_145_632,
    8_122_025,
    910_009_151,
    910_010_369,
    910_013_498,
    910_017_353,
    910_023_875,
    910_024_712,
    910_025_109,
    910_026_193,
    910_027_444,
    910_027_454,
    911_010_029,
    911_014_213,
    912_001_128,
    912_008_195,
    912_018_873,
    912_023_625,
    912_026_979,
    913_002_351,
    913_011_603,
    913_014_209,
    913_019_662,
    913_024_515,
    913_030_328,
    913_031_292,
    76_009_287,
    914_000_387,
    914_004_794,
    914_006_632,
    914_012_136,
    914_016_141,
    914_017_505,
    914_018_970,
    914_023_622,
    915_006_816,
    915_011_783,
    915_018_605,
    915_020_393,
    915_021_760,
    915_022_405,
    915_022_484,
    915_023_126,
    915_026_369,
    915_028_731,
    915_030_105,
    916_005_891,
    916_008_525,
    916_011_595,
    916_015_735,
    916_019_531,
    917_016_430,
    917_017_204,
    917_030_773,
    918_001_695,
    918_003_195,
    918_014_842,
    918_016_722,
    918_023_672,
    919_006_202,
    919_013_659,
    920_002_525,
    920_003_050,
    920_021_344,
    920_021_777,
    920_024_010,
    920_033_136,
    921_001_917,
    921_005_845,
    921_006_026,
    921_015_869,
    921_021_207,
    921_022_460,
    931_000_300,
    7_118_710,
    7_170_314,
    7_309_917,
    10_000_167_747,
    10_000_000_240,
    10_000_000_280,
    10_000_000_506,
    10_000_000_708,
    10_000_010_370,
    10_000_164_990,
    10_000_167_747,
    10_000_166_293,
    10_001_026_799,
    10_001_053_157,
    10_093_001_206,
    10_001_088_872,
    10_001_095_609,
    10_076_008_010,
    10_084_014_018,
    10_084_017_192,
    10_408_440_179,
    10_501_002_685,
    10_502_007_085,
    10_502_054_148,
    10_502_068_086,
    10_503_001_901,
    10_503_002_095,
    10_503_108_887,
    10_503_116_601,
    1_000_000_031_835,
    1_000_000_032_879,
    1_000_075_000_045,
    1_000_077_010_030,
    2_000_000_000_040,
    2_000_076_000_160,
    2_000_093_001_543,
    2_000_503_100_783,
    3_000_000_000_068,
    3_000_000_001_008,
    3_000_000_001_715,
    3_000_000_001_900,
    3_000_070_014_092,
    3_000_075_000_750,
    3_000_077_015_006,
    3_000_084_008_084,
    3_000_084_012_032,
    2_000_086_002_054,
    3_000_086_001_940,
    3_000_085_004_019,
    3_000_085_008_001,
    3_000_089_002_087,
    3_000_502_037_008,
    20_002_000_000_000_008,
    20_002_000_000_000_010,
    30_002_000_000_000_022,
    20_002_000_930_000_820,
    100_002_000_930_000_591,
    2_000_000_000_930_000_259,
    10_000_002_000_930_000_623,
    2_000_000_000_950_000_049,
    2_000_000_000_950_000_188,
    1_000_000_000_004_050_291,
];

const FORGERY_SEEDS: usize = 200;
const SIEGE_SEEDS: usize = 80;
/// For each of three plots.
const TOWN_SEEDS: usize = 6;
const STALLED_SEEDS: usize = 60;
const AMENDED_SEEDS: usize = 60;
const LONG_SEEDS: usize = 30;
const SPLIT_SEEDS: usize = 30;
const TAKES: u32 = 50;

fn pass(seeds: impl IntoIterator<Item = u64>) -> Summary {
    pass_on(AsDrawn, seeds)
}

fn pass_on(sizes: LinkSizes, seeds: impl IntoIterator<Item = u64>) -> Summary {
    let summary = sweep(seeds, sizes, thread::available_parallelism().unwrap(), |seed, failure| {
        eprintln!("{failure}\n  replay it: baton-lab simulate --seed {seed}");
    });
    assert!(summary.failures.is_empty(), "these seeds failed: {:?}", summary.failures.keys());
    assert!(summary.overloaded.is_empty(), "links were too small in {:?}", summary.overloaded);
    summary
}

#[test]
fn the_first_seeds_pass_and_meet_every_fault() {
    let summary = pass(0..350);
    assert_eq!(summary.passed, 350);
    assert!(summary.idle.is_empty(), "no fault met a handoff in seeds {:?}", summary.idle);
    for (name, count) in summary.tally.counts() {
        let is_drawn =
            name.starts_with("fault.") || name.starts_with("plot.") || name.contains("Links");
        // Only long storms have room for these plots.
        let is_long = matches!(&*name, "plot.Split" | "plot.Stalls");
        assert!(count > 0 || !is_drawn || is_long, "{name} never happened");
    }
}

/// Each forgery is wrong in one way, so if a check were taken out, its count would fall to nothing.
#[test]
fn every_check_refuses_its_forgery() {
    let summary = pass((0..).filter(|seed| plot_of(*seed) == Plot::Forgery).take(FORGERY_SEEDS));
    for (name, count) in summary.tally.counts() {
        assert!(count > 0 || !name.starts_with("refused."), "{name} never happened");
    }
}

#[test]
fn worlds_outlast_sieges_that_reach_their_bounds() {
    let summary = pass((0..).filter(|seed| plot_of(*seed) == Plot::Siege).take(SIEGE_SEEDS));
    let counts = BTreeMap::from_iter(summary.tally.counts());
    let lies =
        ["lie.Wedge", "lie.Grind", "lie.Hoard", "lie.Bloat", "lie.Frame", "seen.BesiegersGone"];
    let bounds = ["path.MempoolFull", "seen.CommandsThrottled", "seen.MotionThrottled"];
    for name in lies.into_iter().chain(bounds) {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn an_honest_town_is_not_held_back_by_the_default_quotas_or_by_closures() {
    let of_plot =
        |plot| (FIRST_TOWN_SEED..).filter(move |seed| plot_of(*seed) == plot).take(TOWN_SEEDS);
    let summary = pass([Plot::Calm, Plot::Siege, Plot::Storm].into_iter().flat_map(of_plot));
    assert!(BTreeMap::from_iter(summary.tally.counts())["seen.RefusedClosed"] > 1_000);
}

#[test]
fn no_command_applies_twice_while_a_clients_links_to_two_groups_stall_in_turn() {
    pass((FIRST_STALLED_LINKS_SEED..).take(24));
}

#[test]
fn two_clients_that_report_the_same_keys_leave_one_entity_for_each_with_its_newest_report() {
    let kinds = [(0, 80), (FIRST_CLOCK_SEED, 20), (FIRST_AMENDED_SEED, 10)];
    let summary = pass(
        kinds.into_iter().flat_map(|(first, count)| (FIRST_REPORTING_SEED + first..).take(count)),
    );
    let counts = BTreeMap::from_iter(summary.tally.counts());
    for name in ["ReportsApplied", "ReportsSuperseded", "KeysUsedAgain"] {
        assert!(counts[&format!("seen.{name}")] > 100, "{name} hardly happened");
    }
}

#[test]
fn worlds_outlast_pauses_speeds_and_motions_that_are_partial_late_or_in_conflict() {
    let summary = pass(FIRST_CLOCK_SEED..FIRST_CLOCK_SEED + 200);
    let counts = BTreeMap::from_iter(summary.tally.counts());
    let motions = ["RivalMotions", "MotionsSentToSome", "MotionsSentLate", "MotionsUnsigned"];
    for name in ["Pauses", "ChangesOfSpeed", "MotionsRefused"].into_iter().chain(motions) {
        assert!(counts[&format!("seen.{name}")] > 0, "{name} never happened");
    }
    for lie in ["Dissemble", "Misdate", "Omit", "Abstain", "Usurp"] {
        assert!(counts[&format!("lie.{lie}")] > 0, "no seat of the council told the lie {lie}");
    }
    // Only about one of these short storms in a hundred ends in an interruption, and any change to the
    // system moves it. So more are run until one has, and every one of them must pass too.
    let more = (2..10).map(|hundred| pass((FIRST_CLOCK_SEED + 100 * hundred..).take(100)));
    let interruptions = |it: Summary| BTreeMap::from_iter(it.tally.counts())["seen.Interruptions"];
    let mut all = [summary].into_iter().chain(more);
    assert!(all.any(|summary| interruptions(summary) > 0), "Interruptions never happened");
}

#[test]
fn seats_change_hands_in_storms_and_retired_keys_forge_in_vain() {
    let counts =
        BTreeMap::from_iter(pass((FIRST_AMENDED_SEED..).take(AMENDED_SEEDS)).tally.counts());
    let changes = ["seen.GroupsChangedAgain", "path.AmendmentAdopted", "path.SeatedUnready"];
    let forgeries = ["seen.BlocksForgedByRetiredKeys", "seen.ForksForgedByRetiredKeys"];
    for name in changes.into_iter().chain(forgeries) {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn servers_agree_on_the_clock_and_vote_after_long_storms_in_which_seats_change_too() {
    let counts = BTreeMap::from_iter(pass((FIRST_LONG_SEED..).take(LONG_SEEDS)).tally.counts());
    for name in [
        "LastingFaults",
        "Interruptions",
        "Pauses",
        "RivalMotions",
        "Amendments",
        "CouncilsChanged",
    ] {
        assert!(counts[&format!("seen.{name}")] > 0, "{name} never happened");
    }
    for name in ["path.RejoinedWithoutTicks", "path.AdoptedWithoutTicks"] {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn a_long_split_stops_no_group_that_has_its_lease_and_leaves_none_ahead() {
    let splits = (FIRST_LONG_SEED..).filter(|seed| plot_of(*seed) == Plot::Split);
    let counts = BTreeMap::from_iter(pass(splits.take(SPLIT_SEEDS)).tally.counts());
    for name in ["ChecksOfGroupsOnTheirLease", "ChecksOfGroupsOutOfLease", "ClockLevelled"] {
        assert!(counts[&format!("seen.{name}")] > 0, "{name} never happened");
    }
}

#[test]
fn liars_that_time_their_votes_halt_no_group() {
    let summary = pass((FIRST_STALLED_SEED..).take(STALLED_SEEDS));
    let counts = BTreeMap::from_iter(summary.tally.counts());
    for name in ["lie.Stall", "path.ProposedAgain", "seen.GroupsOfSevenOrMore"] {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn liars_that_aim_at_first_locks_neither_fork_nor_halt_a_group() {
    let kinds = [(0, 60), (FIRST_CLOCK_SEED, 20), (FIRST_AMENDED_SEED, 10), (CREW_SEEDS, 10)];
    let seeds = kinds.into_iter().flat_map(|(it, count)| (FIRST_DIVIDED_SEED + it..).take(count));
    // Only one seed in forty spoils a disk beside a liar. These did.
    let seeds = seeds.chain([134, 169, 190, 252, 275, 297].map(|it| FIRST_DIVIDED_SEED + it));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    // This is so rare that those seeds may all miss it, so more must pass until one has it.
    let spoilt = "seen.DisksSpoiltBesideLiars";
    let mut more = (3..40).map(|n| pass((FIRST_DIVIDED_SEED + 20 * n..).take(20)).tally);
    let is_seen = counts[spoilt] > 0 || more.any(|it| BTreeMap::from_iter(it.counts())[spoilt] > 0);
    assert!(is_seen, "{spoilt} never happened");
    let seen = ["FirstLocksContested", "Ambushes", "Pauses", "Amendments"];
    let lies = ["Divide", "Confide"].map(|it| format!("lie.{it}"));
    for name in seen.map(|it| format!("seen.{it}")).into_iter().chain(lies) {
        assert!(counts[&name] > 0, "{name} never happened");
    }
}

#[test]
fn liars_that_plan_for_terms_of_one_block_neither_fork_nor_halt_a_group() {
    let kinds = [(0, 60), (FIRST_CLOCK_SEED, 20), (FIRST_AMENDED_SEED, 10), (CREW_SEEDS, 10)];
    let seeds = kinds.into_iter().flat_map(|(it, count)| (FIRST_CROWDED_SEED + it..).take(count));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    for name in ["lie.Skim", "lie.Relay", "lie.Trip", "lie.Lurk", "path.LeaderClung"] {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn bets_are_lost_beside_liars_pauses_amendments_and_lost_disks() {
    let kinds = [(0, 30), (FIRST_CLOCK_SEED, 10), (FIRST_AMENDED_SEED, 10), (CREW_SEEDS, 10)];
    let seeds = kinds.into_iter().flat_map(|(it, count)| (FIRST_BETTING_SEED + it..).take(count));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    assert!(counts["path.BetLost"] > 10, "bets were hardly ever lost");
    for name in ["lie.Tease", "seen.Ambushes", "seen.Pauses", "seen.Amendments"] {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn half_executed_blocks_meet_false_sketches_crashes_fetches_pauses_and_amendments() {
    let kinds = [(0, 24), (FIRST_CLOCK_SEED, 12), (FIRST_AMENDED_SEED, 8), (CREW_SEEDS, 16)];
    let seeds = kinds.into_iter().flat_map(|(it, count)| (FIRST_SKETCHING_SEED + it..).take(count));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    assert!(counts["path.Sketched"] > 10_000, "blocks were hardly ever sketched");
    let paths = ["path.SketchBelied", "path.BlocksFetched", "path.RoundFailed", "lie.Feint"];
    for name in paths.into_iter().chain(["seen.StopsInSketches", "seen.Pauses", "seen.Amendments"])
    {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn servers_with_the_default_settings_outlast_storms() {
    let kinds =
        [(0, 30), (FIRST_CLOCK_SEED, 10), (FIRST_AMENDED_SEED, 5), (FIRST_DIVIDED_SEED, 15)];
    pass(kinds.into_iter().flat_map(|(first, count)| (DEFAULT_SEEDS + first..).take(count)));
}

#[test]
fn large_crews_outlast_storms_and_the_lies_that_need_siblings() {
    let seeds = (CREW_SEEDS..).take(100).chain((CREW_SEEDS + FIRST_CLOCK_SEED..).take(30));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    let worlds = ["seen.ChainsOfSixOrMore", "seen.SharedChainsSideBySide"];
    for name in ["lie.Splice", "lie.Smuggle", "lie.Scatter"].into_iter().chain(worlds) {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn chains_merge_and_split_in_storms() {
    let seeds = [CREW_SEEDS, MERGING_SEEDS].map(|it| (it + FIRST_AMENDED_SEED..).take(25));
    let counts = BTreeMap::from_iter(pass(seeds.into_iter().flatten()).tally.counts());
    for name in ["seen.ChainsMerged", "seen.ChainsSplit", "fault.Wipe"] {
        assert!(counts[name] > 0, "{name} never happened");
    }
}

#[test]
fn agencies_come_and_go_and_change_their_keys_and_quotas_in_storms() {
    let short = (CONSORTIUM_SEEDS + FIRST_AMENDED_SEED..).take(30);
    let seeds = short.chain((CONSORTIUM_SEEDS + FIRST_LONG_SEED..).step_by(2).take(6));
    let counts = BTreeMap::from_iter(pass(seeds).tally.counts());
    let changes = ["AgenciesAdmitted", "AgenciesExpelled", "KeysChanged", "QuotasChanged"];
    for seen in
        changes.into_iter().chain(["CommandsUnderLaterKeys", "CommandsOfHeirs", "CrossingsOnLoan"])
    {
        assert!(counts[&format!("seen.{seen}")] > 0, "{seen}");
    }
}

#[test]
fn standbys_take_over_in_storms() {
    let counts = BTreeMap::from_iter(pass((FIRST_STANDBY_SEED..).take(30)).tally.counts());
    assert!(counts["seen.Takeovers"] > 0);
}

#[test]
fn successors_claim_their_seats_in_storms() {
    let counts = BTreeMap::from_iter(pass((FIRST_SUCCESSOR_SEED..).take(20)).tally.counts());
    assert!(counts["seen.Takeovers"] > 0);
}

#[test]
fn seeds_that_once_failed_pass() {
    assert_eq!(pass(ONCE_FAILED.iter().copied()).passed, ONCE_FAILED.len() as u64);
}

/// Most were found before regions shared chains, and an upgraded or split world still runs so.
#[test]
fn seeds_that_once_failed_pass_on_solo_chains() {
    pass(ONCE_FAILED.iter().filter(|seed| **seed < SOLO_SEEDS).map(|seed| SOLO_SEEDS + seed));
}

/// In each, an attack fills a link that is about half as large as its world needs, or less.
const ON_SMALL_LINKS: [u64; 7] = [
    1_000_000_007_338,
    40_021_530,
    1_000_000_032_701,
    1_000_080_015_037,
    1_000_081_017_018,
    1_000_408_439_071,
    1_000_076_008_038,
];

#[test]
#[should_panic(expected = "known issue R30")]
fn worlds_outlast_attacks_on_links_that_are_smaller_than_they_need() {
    for seed in ON_SMALL_LINKS {
        let has_passed = simulate(seed, AsDrawn).is_ok_and(|passed| !passed.was_overloaded);
        assert!(has_passed, "known issue R30: seed {seed} fails");
    }
}

/// The test above ends at its first seed that fails.
#[test]
#[should_panic(expected = "known issue R30")]
fn a_world_on_small_links_recovers_from_a_pile_of_batches() {
    for take in 0..TAKES {
        let has_passed =
            retake(1_000_076_008_038, AsDrawn, take).is_ok_and(|passed| !passed.was_overloaded);
        assert!(has_passed, "known issue R30: take {take} fails");
    }
}

/// Panics if any take of these seeds fails with this symptom.
fn rule_out(name: &str, seeds: &[u64], symptom: &str) {
    for take in 0..TAKES {
        for &seed in seeds {
            let why =
                retake(seed, AsDrawn, take).err().map(|it| it.to_string()).unwrap_or_default();
            assert!(!why.contains(symptom), "{name}: take {take} of {seed}: {why}");
        }
    }
}

/// The same for a known issue, on solo chains and on shared ones.
fn seek(issue: &str, seeds: &[u64], symptom: &str) {
    for chains in [SOLO_SEEDS, 0] {
        let seeds = Vec::from_iter(seeds.iter().map(|it| chains + it));
        rule_out(&format!("known issue {issue}"), &seeds, symptom);
    }
}

#[test]
#[should_panic(expected = "known issue R30")]
fn no_honest_leader_is_deposed_by_attacks_on_links_that_are_smaller_than_they_need() {
    seek("R30", &[40_021_530, 7_007_673, 40_165_286, 88_000_290], "was deposed");
}

/// The leader must send a liar's list of 262 KB to six mates, which takes twice its budget.
#[test]
#[should_panic(expected = "known issue S1030")]
fn one_long_list_costs_no_honest_leader_its_lead_on_the_link_that_it_must_have() {
    for take in 0..TAKES {
        let why = retake(10_950_000_315, AsDemanded, take).err();
        let why = why.map(|it| it.to_string()).unwrap_or_default();
        assert!(!why.contains("handed calm region"), "known issue S1030: take {take}: {why}");
    }
}

#[test]
fn worlds_outlast_the_same_attacks_on_small_links_that_their_quotas_fit() {
    pass_on(AsDeclared, ON_SMALL_LINKS.into_iter().chain([7_007_673, 40_165_286, 88_000_290]));
}

#[test]
fn worlds_outlast_the_same_attacks_on_the_least_links_that_they_must_have() {
    pass_on(AsDemanded, ON_SMALL_LINKS.into_iter().flat_map(|seed| [seed, SOLO_SEEDS + seed]));
}

#[test]
fn regions_play_on_while_one_that_is_to_join_them_waits_for_a_dead_newcomer() {
    pass([30_002_000_700_000_283, 30_002_000_700_010_112, 30_002_000_700_010_203]);
}

#[test]
fn commands_catch_an_entity_that_is_refused_at_a_border_again_and_again() {
    rule_out("O31", &[20_000_000_700_010_261, 700_000_275], "unanswered");
}

#[test]
fn a_backlog_on_a_tiny_budget_drains_in_twice_the_time_that_it_costs() {
    let seeds = [3_000_503_100_317, 3_000_503_100_461].map(|it| [it, SOLO_SEEDS + it]);
    thread::scope(|scope| {
        for seed in seeds.into_iter().flatten() {
            scope.spawn(move || rule_out("G303", &[seed], "unanswered"));
        }
    });
}

#[test]
fn a_pause_costs_no_honest_leader_its_lead() {
    seek("G305", &[10_503_120_789], "calm region");
}

#[test]
fn a_liars_requests_to_rejoin_in_a_pause_depose_no_honest_leader() {
    rule_out("L2142", &[1_000_000_010_970_001_640], "was deposed");
}

#[test]
#[should_panic(expected = "known issue L2300")]
fn a_leader_does_not_hand_a_calm_region_over_beside_a_liar() {
    rule_out("known issue L2300", &[10_971_008_564], "handed calm region");
}

#[test]
fn a_closing_snapshot_comes_beside_a_silent_server() {
    rule_out("L2301", &[2_750_971_013_937], "has not come");
}

#[test]
fn a_late_pause_does_not_fail_the_closing_reports() {
    rule_out("L2302", &[1_000_000_010_971_012_115], "among these failures");
}

#[test]
fn a_world_far_behind_catches_up_in_the_judges_time() {
    rule_out("L2303", &[130_053_000_971_006_995], "only to tick");
}

#[test]
fn a_resume_gives_no_more_time_to_a_lying_leader_whose_tick_was_due_before() {
    simulate(10_503_112_908, AsDrawn).unwrap();
}

/// An entity lives in a forked region and next door, where a command applies that the first rejects.
#[test]
fn a_command_that_only_a_forked_region_rejected_is_not_taken_for_lost() {
    simulate(10_089_011_151, AsDrawn).unwrap();
}

/// The colluders hold their region for two seconds before the judge has seen two branches.
#[test]
fn a_region_that_its_colluders_halt_before_they_fork_it_fails_no_seed() {
    for seed in [91_004_900, 10_092_001_387] {
        simulate(seed, AsDrawn).unwrap();
    }
}

/// A server learns that its last seat has gone just as a later amendment gives it one again.
#[test]
fn a_server_that_has_lost_its_last_seat_hears_that_it_has_one_again() {
    assert!(simulate(3_000_084_000_004, AsDrawn).is_ok());
}

#[test]
fn a_seed_replays_exactly_and_no_other_does() {
    let runs = || Vec::from_iter((0..6).map(|seed| simulate(seed, AsDrawn).unwrap()));
    let (first, second) = (runs(), thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}
