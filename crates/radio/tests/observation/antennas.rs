//! Antennas' names, coordinates and cables, in the array file and in tables.

use kahn_process::Result;
use kahn_radio::{Manifest, Observation};

const SITE: &str = "latitude = '26:42:00 S'\nlongitude = '116°40′12″'\nheight = 377\n";
const TABLE: &str = "name,number,east,north,up,delay_ns\nÅs 1,11,0,0,0,10.5\n\"B, 2\",7,90.5,-4,0.25,0\n";

fn manifest(site: &str, antennas: &str, table: &[u8]) -> Result<Manifest> {
    let directory = tempfile::tempdir()?;
    let text =
        format!("{site}start = 2025-01-05T14:00:00Z\nbeams = [{{ ra = 1, dec = 2 }}]\nantennas = {antennas}");
    std::fs::write(directory.path().join("array.toml"), text)?;
    std::fs::write(directory.path().join("a.csv"), table)?;
    Ok(Observation { array: Some(directory.path().join("array.toml")), ..Observation::default() }
        .truth()?
        .manifest)
}

#[test]
fn a_table_means_the_same_however_it_was_saved() {
    let listed = "[{ name = 'Ås 1', number = 11, position = [0, 0, 0], delay_ns = 10.5 }, \
                  { name = 'B, 2', number = 7, position = [90.5, -4, 0.25] }]";
    let expected = manifest(SITE, listed, b"").unwrap();
    assert_eq!(
        (&expected.labels.numbers[..], &expected.labels.delays[..]),
        (&[11, 7][..], &[10.5e-9, 0.0][..])
    );
    for table in [
        TABLE,
        &format!("\u{feff}{}", TABLE.replace('\n', "\r\n")),
        &TABLE.replace('\n', "\r"),
        &format!("# From the survey, 2024\n\n{},,,,\n\n", TABLE.replace('\n', ",,\n")),
        &TABLE.replace("delay_ns", "delay_ns,notes").replace("10.5", "10.5,\"A note\nof 2, or 3 lines\""),
        "Antenna Name;Number;East (m);North [m];Up;Cable delay (ns);Notes\nÅs 1;11;0;0;0;10,5;new\nB, 2;7;90,5;−4;0,25;;",
        "E\tN\tU\tname\tnumber\tdelay_ns\n0\t0\t0\t Ås 1 \t11\t1.05E+01\n90.5\t-4\t.25\tB, 2\t7\t",
    ] {
        let found = manifest(SITE, "'a.csv'", table.as_bytes()).unwrap();
        assert_eq!((&found.labels, &found.positions), (&expected.labels, &expected.positions), "{table}");
    }
}

/// The coordinates are astropy's.
#[test]
fn earth_centred_and_geodetic_places_are_found_from_the_site() {
    let places = "[{ itrf = [-2560180.2079, 5094993.4122, -2849086.9257] }, { geodetic = [-26.7036096417, 116.6790434348, 380.0761] }]";
    for position in manifest(SITE, places, b"").unwrap().positions {
        assert!(
            position.iter().zip([900.0, -400.0, 3.0]).all(|(found, right)| (found - right).abs() < 1e-3),
            "{position:?}"
        );
    }
    let site = manifest("", places, b"").unwrap().site.unwrap();
    assert!((site.latitude + 26.703609642).abs() < 1e-8 && (site.height - 380.0761).abs() < 1e-3, "{site:?}");
}

#[test]
fn a_bad_table_is_refused_by_line_and_cause() {
    for (from, to, cause) in [
        ("delay_ns", "delay", "a.csv: line 1: the column \"delay\" is none of name, number"),
        ("up", "east", "\"east\" is there twice"),
        ("90.5,", "", "line 3: it has 5 cells, and the heading has 6"),
        ("90.5", "90,5", "line 3: \"0\" is in no named column"),
        ("90.5", "\"1,090\"", "line 3: `east` is \"1,090\""),
        ("Ås", "#", "line 2: it starts with `#`"),
        (TABLE, "e\tn\tu\n0.5\t1,090\t0", "the table's decimal mark is `.`"),
        (TABLE, "e;n;u\n0;0;0\n1.090;4;0", "whether the mark in \"1.090\" parts thousands"),
        (TABLE, "name,e,n,u\na,0,0,0\nb,9,0,0\nTotal,9,0,0", "line 4: it seems to be a spreadsheet's total"),
        (TABLE, "name,e,n,u\na,1,0,0\nb,9,0,0\n,10,0,0", "line 4: it seems to be a spreadsheet's total"),
        ("-4", "", "line 3: it has no `north`"),
        (",7,", ",11,", "a.csv line 2 and a.csv line 3 both have the number 11"),
        (",7,", ",7.5,", "not a whole number"),
        ("east,north,up", "x,y,z", "a.csv line 2: ITRF coordinates"),
        ("east,north,up", "lat,lon,height", "a.csv line 2: it is over 100 km from the site"),
        ("10.5", "1e8", "`delay_ns` is in nanoseconds"),
        (TABLE, "e,n,u,notes\n0,0,0,\"\n9,0,0,\"\n", "line 2: a quotation mark"),
        (TABLE, "e,n,u,notes\n0,0,0,\n5,0,0,\"old\n9,0,0,\n", "line 3: a quotation mark"),
        (TABLE, "e,n,u,recording\n0,0,0,a.vdif\n9,0,0,\n", "a.csv line 3: it has no recording or sender"),
        (TABLE, "number,e,n,u,sender\n1,0,0,0,a\n2,9,0,0,a\n", "numbered 1 needs a `station`"),
        ("Å", "\0", "save it as \"CSV UTF-8\""),
        (TABLE, "name,x,y,z\n", "a line for each antenna"),
    ] {
        let table = TABLE.replace(from, to).replace('\n', "\r\n");
        let message = format!("{:#}", manifest(SITE, "'a.csv'", table.as_bytes()).unwrap_err());
        assert!(message.contains(cause), "{message}");
    }
    for (site, antenna, cause) in [
        ("", "position = [0, 0, 0]", "give the site's `latitude` and `longitude`"),
        (SITE, "position = [0, 0, 0], itrf = [1, 2, 3]", "antenna 0: give one of"),
        (SITE, "geodetic = [-26.7, 116.67, 377, 1]", "antennas"),
        (SITE, "position = [0, 0, 0], delay_ns = [1, 2]", "but `polarisations` is 1"),
        (SITE, "postion = [0, 0, 0]", "unknown field `postion`"),
    ] {
        let message = format!("{:#}", manifest(site, &format!("[{{ {antenna} }}]"), b"").unwrap_err());
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn an_antenna_is_flagged_by_its_number_or_its_name() {
    let directory = tempfile::tempdir().unwrap();
    let text =
        format!("{SITE}start = 2025-01-05T14:00:00Z\nbeams = [{{ ra = 1, dec = 2 }}]\nantennas = 'a.csv'");
    std::fs::write(directory.path().join("array.toml"), text).unwrap();
    std::fs::write(
        directory.path().join("a.csv"),
        "name,number,e,n,u\nA,2,0,0,0\nB,0,9,0,0\n7,5,0,9,0\nD,7,9,9,0",
    )
    .unwrap();
    let instrument = crate::instrument(&Observation {
        array: Some(directory.path().join("array.toml")),
        ..Observation::default()
    });
    let flagged = |given| instrument.flag(given, true).map(|changes| changes[0].processes.clone()).ok();
    assert_eq!(
        ["2", "0", "B", "D"].map(|given| flagged(given).unwrap()),
        ["weigher_0", "weigher_1", "weigher_1", "weigher_3"]
    );
    assert_eq!(["1", "C", "7"].map(flagged), [None, None, None]);
}

#[test]
fn a_table_gives_each_polarisation_its_own_station_and_route() {
    let heard = |table: &str| {
        let directory = tempfile::tempdir()?;
        let keys =
            "centre_frequency = 60e6\npolarisations = 2\nbeams = [{ ra = 1, dec = 2 }]\nantennas = 'a.csv'";
        std::fs::write(directory.path().join("array.toml"), format!("{SITE}{keys}"))?;
        std::fs::write(directory.path().join("a.csv"), format!("number,e,n,u,{table}"))?;
        Observation { array: Some(directory.path().join("array.toml")), ..Observation::default() }.heard()
    };
    let table =
        "sender_x,sender_y,listeners,group,Station X,Station Y\n11,0,0,0,a,b,c:1 d:2,239.0.0.1:5,22,Ab";
    let found = heard(table)
        .unwrap()
        .0
        .into_iter()
        .map(|it| (it.station, it.sending.sender, it.sending.listeners, it.sending.group));
    let expected = [(22, "a"), (0x4162, "b")].map(|(station, sender)| {
        (station, Some(sender.into()), vec!["c:1".into(), "d:2".into()], Some("239.0.0.1:5".into()))
    });
    assert_eq!(Vec::from_iter(found), expected);
    for table in ["sender\n11,0,0,0,a", "sender,station\n11,0,0,0,a,2", "sender,station_x\n11,0,0,0,a,2"] {
        assert!(
            format!("{:#}", heard(table).err().unwrap()).contains("`station_x` and `station_y`"),
            "{table}"
        );
    }
}

#[test]
fn a_tables_columns_complete_the_arrays_input() {
    let directory = tempfile::tempdir().unwrap();
    let keys = "centre_frequency = 60e6\nbeams = [{ ra = 1, dec = 2 }]\nantennas = 'a.csv'\n\
                input = { kind = 'live', sender = 'a', group = '239.0.0.1:5' }";
    std::fs::write(directory.path().join("array.toml"), format!("{SITE}{keys}")).unwrap();
    std::fs::write(directory.path().join("a.csv"), "number,e,n,u,station,sender\n11,0,0,0,7,\n12,9,0,0,8,b")
        .unwrap();
    let array = Some(directory.path().join("array.toml"));
    let (heard, _) = Observation { array, ..Observation::default() }.heard().unwrap();
    let found = heard.iter().map(|it| (it.station, it.sending.sender.as_deref(), it.sending.group.is_some()));
    assert_eq!(Vec::from_iter(found), [(7, Some("a"), true), (8, Some("b"), false)]);
}
