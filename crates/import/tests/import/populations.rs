//! Where people live.

use baton_import::read_population;
use baton_protocol::Point;
use baton_setup::{FileError, Projection, Settlement};

use crate::{ORIGIN, assert_says, sample, saved};

const TOWNS: &str = "place,lon,lat,people
North Ridge,150.105,-33.495,1200
Mill Creek,150.112,-33.491,35
Old Town,150.119,-33.485,15400
Lake Side,150.125,-33.482,870
";

fn read_as(name: &str, text: impl AsRef<[u8]>) -> Result<Vec<Settlement>, FileError> {
    read_population(&saved(name, text).1, &Projection::new(ORIGIN)).map(|it| it.0)
}

fn read(text: &str) -> Result<Vec<Settlement>, FileError> {
    read_as("p.csv", text)
}

#[test]
fn a_population_is_read_in_metres_or_degrees() {
    let settlement = |x, y, people| Settlement { at: Point { x, y }, people };
    assert_eq!(read("name,y_m,x_m\nhut, 2.5,1\n").unwrap(), [settlement(1_000, 2_500, 1)]);
    assert_eq!(read("lon,lat,people\n150.1,-33.5,9\n").unwrap(), [settlement(0, 0, 9)]);
    assert_eq!(read("x_m,y_m,People\n0,0,9\n").unwrap(), [settlement(0, 0, 9)]);
    assert_eq!(read(",house_id,WKT\n0,7,POINT (150.1 -33.5)").unwrap(), [settlement(0, 0, 1)]);
    assert_says(read("x_m,y_m\n1,2\n3,four\n").unwrap_err(), "p.csv:3: y_m: must be a number");
    assert_says(read("lon,lat\n149,-33\n").unwrap_err(), "origin");
    assert!(read("x,y\n1,2\n").is_err() && read("x_m,y_m\n1\n").is_err());
}

#[test]
fn everyone_is_counted_however_the_file_was_saved() {
    let towns = read(TOWNS).unwrap();
    assert_eq!(towns.iter().map(|town| town.people).sum::<u32>(), 17_505);
    for text in [
        TOWNS.replace("people", "population"),
        TOWNS.replace("lon,lat", "Lon,Lat"),
        TOWNS.replace("lon,lat", "X,Y"),
        TOWNS.replace('\n', ",\n").replacen(",\n", "\n", 1),
        TOWNS.replace("00\n", "00.0\n"),
        TOWNS.replace("1200", "\"1,200\"").replace("15400", "15 400"),
        TOWNS.replace(',', ";").replace('.', ",").replace("15400", "15.400"),
    ] {
        assert_eq!(read(&text).as_ref(), Ok(&towns), "{text}");
    }
}

#[test]
fn a_count_that_is_in_doubt_is_not_taken_for_one_person() {
    for (text, cause) in [
        (TOWNS.replace("people", "Tot_P_P"), "p.csv:2: Tot_P_P: if this counts people"),
        (TOWNS.replace(",35", ","), "p.csv:3: people: must be a whole number in every row"),
        (TOWNS.replace(",35", ",3.5"), "p.csv:3: people: must be a whole number, and is 3.5"),
        ("x_m;y_m;people\n1;2;1.000".into(), "1.000 could be 1 or 1000"),
        ("x_m;y_m;people\n1.5;2.5;15.000".into(), "15.000 could be 15 or 15000"),
        ("x_m,y_m,people\n".into(), "it has no rows"),
    ] {
        assert_says(read(&text).unwrap_err(), cause);
    }
    let features = r#"{"features": [{"properties": {"x_m": 1, "y_m": 1, "people": 9}},
        {"properties": {"x_m": 2, "y_m": 2}}]}"#;
    assert_says(read_as("p.geojson", features).unwrap_err(), ":2: people: must be a whole number");
}

#[test]
fn x_and_y_are_degrees_unless_other_columns_give_the_place() {
    let hut = Settlement { at: Point { x: 1_000, y: 2_000 }, people: 9 };
    assert_eq!(read("X,Y,x_m,y_m,people\n231000,6290000,1,2,9").unwrap(), [hut]);
    let projected = read("X,Y,people\n231000,6290000,9").unwrap_err();
    assert_says(projected, "is 231000. Places are degrees on WGS 84, or x_m and y_m");
}

#[test]
fn nobody_is_lost_or_doubled_by_how_a_sheet_was_edited() {
    for (text, cause) in [
        ("1,1,1200\nx_m,y_m,people\n2,2,35", "p.csv:1: this row is above the columns' names"),
        ("x_m,y_m,people,note\n1,1,35,\n2,2,1,200,", "p.csv:3: CSV error: the row has 5 cells"),
        (
            "x_m,y_m,people,note\n1,1,35",
            "p.csv:2: CSV error: the row has 3 cells, and not 4, so any",
        ),
        ("x_m;y_m;people\n1.5;1;1.200", "people: 1.200 has another decimal mark"),
    ] {
        assert_says(read(text).unwrap_err(), cause);
    }
    for (name, cause) in [
        ("sorted-people.xlsx", ":1: this row is above the columns' names"),
        ("merged-people.xlsx", ":3: people: must be a whole number, and is merged with the row"),
    ] {
        assert_says(read_population(&sample(name), &Projection::new(ORIGIN)).unwrap_err(), cause);
    }
}

#[test]
fn a_title_of_several_cells_names_no_column() {
    let clean = read("x_m,y_m\n1,1\n2,2\n3,3").unwrap();
    for title in ["Population,3", "Population,Lithgow", "Lithgow,NSW,Australia,census,people"] {
        for rows in [",x_m,y_m\n0,1,1\n1,2,2\n2,3,3", ",,x_m,y_m\n,0,1,1\n,1,2,2\n,2,3,3"] {
            assert_eq!(read(&format!("{title}\n{rows}")).as_ref(), Ok(&clean), "{title}");
        }
    }
}
