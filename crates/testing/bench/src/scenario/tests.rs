use super::*;

#[test]
fn every_shipped_scenario_loads() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(files.len() >= 13);
    for file in files {
        Scenario::load(&file).unwrap();
    }
}

#[test]
fn a_phase_inherits_everything_but_its_price_move() {
    let text = "[[phase]]\nops_per_s = 7\nprice_move = [-0.5, 0]\n[[phase]]\nduration_s = 2";
    let phases = Scenario::parse(text).unwrap().phases;
    assert_eq!(phases[0].price_move.0, [-0.5, 0.0]);
    assert_eq!(phases[1], Phase { ops_per_s: 7.0, duration_s: 2.0, ..Phase::default() });
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let clean = Scenario::parse("makers = 3000\n[[phase]]\nbatch = 2\n").unwrap();
    let saved = Scenario::parse("\u{feff}makers = 3_000\r\n[[phase]]\r\nbatch = 2\r\n").unwrap();
    assert_eq!(clean.fingerprint(), saved.fingerprint());
}

#[test]
fn an_empty_file_is_refused() {
    let error = Scenario::load("/dev/null".as_ref()).unwrap_err();
    assert!(format!("{error:#}").ends_with("it is empty"));
}

#[test]
fn a_bad_scenario_is_refused_with_its_cause() {
    for (text, cause) in [
        ("after_faults_s = 5", "needs faults"),
        ("after_faults_s = 5\n[[fault]]\ntarget = 'makers'\naction = 'pause'", "all of nodes"),
        ("maker = 1", "unknown field `maker`"),
        ("[[phase]]\nops = 1", "line 2"),
        ("[[fault]]\naction = 'melt'", "unknown variant `melt`"),
        ("[[phase]]\nop_mix = [['plaice', 1]]", "unknown variant `plaice`"),
        ("[[phase]]\nbatch = [1, 2]", "[[value, weight], ...]"),
        ("[[phase]]\nbatch = [[1, 0]]", "not all zero"),
        ("[[phase]]\nbatch = 1001", "`batch` is 1001, but must be from 1 to 1000"),
        ("[[phase]]\nburst = [1, 1, 1, 1]", "expected 3 numbers, found 4"),
        ("[[phase]]\n[[phase]]\nhot_share = nan", "in phase 2: `hot_share` is NaN"),
        ("[[phase]]\npost_only_share = 2", "`post_only_share` is 2"),
        ("[[phase]]\nhot_market = 250", "`hot_market` is 250"),
        ("[[phase]]\ncall_mix = 'liquidate'", "need `holders`"),
        ("[[fault]]\nat_s = 31", "in fault 1: `at_s` is 31"),
        ("[[fault]]\ntarget = 'makers'\naction = 'wipe'", "for makers"),
        ("[[fault]]\ntarget = 'makers'\naction = 'limp'", "for makers"),
        ("holders = 3", "even"),
        ("phase = []", "number of phases"),
    ] {
        let message = format!("{:#}", Scenario::parse(text).unwrap_err());
        assert!(message.contains(cause), "{text:?} gave: {message}");
    }
}
