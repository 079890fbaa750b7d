//! What stands above the heading of the candidates is never left out in silence.

use marrowgate_treasury::sheet::{Source, candidates};

/// The titles that were skipped, or the refusal.
fn titles(above: &str) -> Result<Vec<String>, String> {
    let (text, mut titles) = (format!("{above}candidate,region\nAda,North\nBen,\n"), Vec::new());
    let source = Source::of(text.as_bytes(), None);
    let names = candidates::read(source, None, |title| titles.push(title.to_owned()));
    assert_eq!(names.map_err(|it| it.to_string())?, ["Ada", "Ben"]);
    Ok(titles)
}

#[test]
fn a_title_that_a_blank_row_sets_apart_is_named_and_skipped() {
    assert_eq!(titles("Election 2027,\nThe board\n,\n").unwrap(), ["Election 2027", "The board"]);
    assert_eq!(titles("# Exported: today\n").unwrap(), ["# Exported: today"]);
    assert_eq!(titles("sep=,\n"), Ok(Vec::new()));
}

#[test]
fn any_other_row_above_the_heading_may_be_a_candidate() {
    for above in ["Abe\n", "Election\n\nAbe\n", "Abe,South\n\n", "\"Abe\nLincoln\"\n"] {
        assert!(titles(above).unwrap_err().contains("stands above the header"), "{above}");
    }
}

#[test]
fn a_space_that_does_not_break_is_a_space() {
    let source = Source::of("candidate\nAda\u{a0}Obi\n".as_bytes(), None);
    assert_eq!(candidates::read(source, None, |_| ()).unwrap(), ["Ada Obi"]);
}

#[test]
fn a_file_that_is_read_in_parts_gives_the_same_names() {
    let names = Vec::from_iter((0..2_000).map(|at| format!("{at:060}")));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("Election\r\n\r\ncandidate\r\n{}", names.join("\r\n"))).unwrap();
    let read =
        Source::with_file(file.path(), None, |source| candidates::read(source, None, |_| ()));
    assert_eq!(read.unwrap().unwrap(), names);
}

#[test]
fn a_note_or_a_count_below_the_names_never_stands() {
    let read = |text: &str| candidates::read(Source::of(text.as_bytes(), None), None, |_| ());
    for below in [",\nAs of 1 March,", "2,", "0,0", "* sitting member,", "Printed:,today"] {
        let refusal = read(&format!("candidate,town\nAda,Leeds\nBen,York\n{below}\n")).unwrap_err();
        assert!(refusal.to_string().contains("may be a note or a count"), "{below}");
    }
    for text in ["candidate\n\nAda\n\nBen\n", "candidate,town\nAda,Leeds\n,\nBen,York\n"] {
        assert_eq!(read(text).unwrap(), ["Ada", "Ben"]);
    }
}

#[test]
fn only_the_names_stand_whatever_the_title_and_the_other_headings() {
    for text in [
        "Candidate;\nAda;\nBen;private\n",
        "#|Name\n1|Ada\n2|Ben\n",
        "Candidates\n\nName\nAda\nBen\n",
        "Candidates;\n;\nBranch;Name\nNorth;Ada\nSouth;Ben\n",
    ] {
        let names = candidates::read(Source::of(text.as_bytes(), None), None, |_| ());
        assert_eq!(names.unwrap(), ["Ada", "Ben"], "{text}");
    }
}

#[test]
fn a_count_or_a_second_header_is_told_from_a_district_or_a_status() {
    let read = |text: &str| candidates::read(Source::of(text.as_bytes(), None), None, |_| ());
    for (text, cause) in [
        ("name,town\nAda,Leeds\nBen,York\nStanding,2\n", "may be a count"),
        ("name,town\nAda,Leeds\nBen,York\n,\nSeats,1\n", "may be a count"),
        ("name,number\nAda,17\nBen,40\n,\nNominations,2\nVacancies,2\n", "may be a count"),
        ("name,district\nAda,1\nBen,1\n,\nStanding,2\nSeats,1\n", "may be a count"),
        ("Candidates,2027\n,\nName,Town\nAda,Leeds\n", "may be the header"),
        ("Candidates,\nAGM,\n,\nTown,Name\nLeeds,Ada\n", "may be the header"),
    ] {
        assert!(read(text).unwrap_err().to_string().contains(cause), "{text}");
    }
    for text in [
        "district,name\n1,Ada\n1,Ben\n,\n2,Cy\n3,Di\n",
        "name,terms\nAda,\nBen,1\nCy,2\nDi,3\n",
        "name,status\nAda,Sitting\nBen,Sitting\n,\nCy,Candidate\nDi,Candidate\n",
        "name\nAda\nBen\nname\nCy\nDi\n",
    ] {
        assert_eq!(read(text).unwrap(), ["Ada", "Ben", "Cy", "Di"], "{text}");
    }
}
