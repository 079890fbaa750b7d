//! A file of candidates gives just as many names as were stated, or a message with the cause.

use marrowgate_treasury::sheet::{Source, candidates};

fn read_skipping(text: &str, stated: usize, lines: &[&str]) -> Result<Vec<String>, String> {
    let skipped = Vec::from_iter(lines.iter().map(|it| it.parse().unwrap()));
    let source = Source::of(text.as_bytes(), None).skipping(&skipped);
    candidates::read(source, None, stated).map_err(|it| it.to_string())
}

fn read(text: &str, stated: usize) -> Result<Vec<String>, String> {
    read_skipping(text, stated, &[])
}

const TWO: &str = "candidate,region\nAda,North\nBen,\n";

#[test]
fn a_title_that_a_blank_row_sets_apart_is_skipped_unless_the_count_misses_it() {
    for above in ["Election 2027,\nThe board\n,\n", "# Exported: today\n", "sep=,\n"] {
        assert_eq!(read(&format!("{above}{TWO}"), 2).unwrap(), ["Ada", "Ben"]);
    }
    let refusal = read(&format!("Abe\n\n{TWO}"), 3).unwrap_err();
    assert!(refusal.contains("line 1: this row is not counted, because it stands above"));
}

#[test]
fn any_other_row_above_the_heading_may_be_a_candidate() {
    for above in ["Abe\n", "Election\n\nAbe\n", "Abe,South\n\n", "\"Abe\nLincoln\"\n"] {
        let refusal = read(&format!("{above}{TWO}"), 2).unwrap_err();
        assert!(refusal.contains("stands above the header"), "{above}");
    }
}

#[test]
fn a_space_that_does_not_break_is_a_space() {
    assert_eq!(read("candidate\nAda\u{a0}Obi\n", 1).unwrap(), ["Ada Obi"]);
}

#[test]
fn a_file_that_is_read_in_parts_gives_the_same_names() {
    let names = Vec::from_iter((0..2_000).map(|at| format!("{at:060}")));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("Election\r\n\r\ncandidate\r\n{}", names.join("\r\n"))).unwrap();
    let read = Source::with_file(file.path(), None, |source| candidates::read(source, None, 2_000));
    assert_eq!(read.unwrap().unwrap(), names);
}

#[test]
fn a_note_or_a_count_below_the_names_is_named_and_can_be_skipped() {
    for below in [
        ",\nAs of 1 March,",
        "2,",
        "0,0",
        "* sitting member,",
        "Printed:,today",
        "Standing,2",
        "Subject to approval,",
        ",\nNominations,2\nVacancies,2",
    ] {
        let text = format!("{TWO}{below}\n");
        let last = format!("line {}: ", text.lines().count());
        assert!(read(&text, 2).unwrap_err().contains(&last), "{below}");
        assert_eq!(read_skipping(&text, 2, &["4-6"]).unwrap(), ["Ada", "Ben"]);
    }
}

#[test]
fn only_the_names_stand_whatever_the_title_and_the_other_headings() {
    for text in [
        "Candidate;\nAda;\nBen;private\n",
        "#|Name\n1|Ada\n2|Ben\n",
        "Candidates\n\nName\nAda\nBen\n",
        "Candidates;\n;\nBranch;Name\nNorth;Ada\nSouth;Ben\n",
        "candidate\n\nAda\n\nBen\n",
        "candidate,town\n---,---\nAda,Leeds\n,\nBen,York\n,2\n",
    ] {
        assert_eq!(read(text, 2).unwrap(), ["Ada", "Ben"], "{text}");
    }
}

#[test]
fn a_title_that_reads_like_the_header_is_named_and_can_be_skipped() {
    for (text, title) in [
        ("Candidates,2027\n,\nName,Town\nAda,Leeds\n", "1"),
        ("Candidates,\nAGM,\n,\nTown,Name\nLeeds,Ada\n", "1-2"),
    ] {
        assert!(read(text, 1).unwrap_err().contains("may be the header"), "{text}");
        assert_eq!(read_skipping(text, 1, &[title]).unwrap(), ["Ada"]);
    }
}

#[test]
fn no_other_column_and_no_blank_row_refuses_a_candidate() {
    for text in [
        "district,name\n1,Ada\n1,Ben\n,\n2,Cy\n3,Di\n",
        "name,district\nAda,1\nBen,1\n,\nCy,2\nDi,2\n",
        "name,ward\nAda,At large\nBen,At large\n,\nCy,1\nDi,1\n",
        "name,terms\nAda,new\nBen,1\nCy,2\nDi,3\n",
        "name,status\nAda,Sitting\nBen,Sitting\n,\nCy,Candidate\nDi,Sitting\n",
        "name\nAda\nBen\nname\nCy\nDi\n",
    ] {
        assert_eq!(read(text, 4).unwrap(), ["Ada", "Ben", "Cy", "Di"], "{text}");
    }
}
