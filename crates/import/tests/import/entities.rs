//! An agency's entities, from every format.

use std::{fs, io::Read, path::Path};

use baton_import::{ColumnsRead, Importer};
use baton_protocol::{
    AgencyId, Kind, LabelParts, Plan, Point, Priority, Spawn, Tick, World, testing::Fixture,
};
use baton_setup::{Entrant, FileError};
use serde_json::json;

use crate::{ORIGIN, assert_says, sample, saved};

const BUSES: &str = "kind,name,lon,lat,to_lon,to_lat,speed_mps,depart_s
vehicle,Bus 1,150.105123,-33.495123,150.115,-33.49,12.5,1200
vehicle,Bus 2,150.106456,-33.494456,150.115,-33.49,12.5,0
";

fn load(path: &Path) -> Result<(Vec<Entrant>, ColumnsRead), FileError> {
    let mut charter = Fixture::grid(1, 1, 1).world.to_charter();
    charter.origin = ORIGIN;
    charter.regions[0].bounds.max = Point { x: 2_000_000, y: 2_000_000 };
    let world = World::new(charter).unwrap();
    let mut importer = Importer::new(&world, AgencyId(0));
    importer.read(path).map(|columns| (importer.finish(), columns))
}

fn load_text(name: &str, text: impl AsRef<[u8]>) -> Result<Vec<Entrant>, FileError> {
    load(&saved(name, text).1).map(|(entrants, _)| entrants)
}

/// The first leaves after twenty minutes.
fn buses() -> Vec<Entrant> {
    let bus = |name: &str, [x, y]: [i32; 2], departs| {
        let plan = Plan::Goto(Point { x: 1_393_838, y: 1_109_134 });
        let (at, attributes) = (Point { x, y }, name.as_bytes().into());
        let label = LabelParts { name: name.parse().ok(), ..LabelParts::default() }.into();
        Entrant {
            spawn: Spawn { kind: Kind::Vehicle, at, speed: 12_500, plan, attributes, label },
            departs,
        }
    };
    vec![bus("Bus 1", [476_042, 540_925], Tick(24_000)), bus("Bus 2", [599_908, 614_904], Tick(0))]
}

#[test]
fn a_layer_is_read_as_it_was_meant_whichever_tool_wrote_it() {
    let names =
        "right.geojson capital-goal.geojson capital-name-and-depart.geojson from-kml.geojson
        numbers-as-text.geojson one-part-multiline.geojson null-geometry.geojson
        geom-column.parquet geom-column-only.parquet two-geometries.parquet geometry-type.parquet
        geoarrow.parquet geoarrow-multiline.parquet wkb-and-lon.parquet text-and-lon.parquet
        text-alone.parquet capital-depart.parquet duration-ms.parquet duration-polars.parquet
        buses.xlsx stray-cell.xlsx";
    for name in names.split_whitespace() {
        assert_eq!(load(&sample(name)).map(|it| it.0), Ok(buses()), "{name}");
    }
}

#[test]
fn a_layer_that_would_be_misread_is_refused_with_the_cause() {
    for (name, cause) in [
        ("agd66.parquet", "its coordinate system is AGD66 (EPSG:4202)"),
        ("agd66.geojson", "its coordinate system is urn:ogc:def:crs:EPSG::4202"),
        ("geometry-type-agd66.parquet", "its coordinate system is EPSG:4202"),
        ("projected.parquet", "MGA zone 56"),
        ("capital-agency.geojson", ":6: agency: agency-0 cannot load an entity of police"),
        ("no-plan.parquet", "row 1: heading_deg: only the plan coast uses it"),
        ("timestamp.parquet", "row 1: depart_s: must be a number from 0 to 1728000, and is a date"),
        ("formula-unsaved.xlsx", "and is a formula whose result was not saved"),
        ("two-sheets.xlsx", "the sheets Buses and Draft both have the columns"),
    ] {
        assert_says(load(&sample(name)).unwrap_err(), cause);
    }
}

#[test]
fn a_system_in_geoarrows_metadata_counts() {
    assert_says(load(&sample("geoarrow-agd66.parquet")).unwrap_err(), "is AGD66 (EPSG:4202)");
    assert_eq!(load(&sample("geoarrow-wkb.parquet")).map(|it| it.0), Ok(buses()));
}

#[test]
fn a_system_with_a_height_or_in_the_old_form_is_judged_by_its_datum() {
    let mut layer: serde_json::Value =
        serde_json::from_slice(&fs::read(sample("right.geojson")).unwrap()).unwrap();
    for (code, is_taken) in [(7843, true), (4326, true), (4202, false)] {
        let horizontal = json!({"id": {"authority": "EPSG", "code": code}});
        for crs in [
            json!({"type": "EPSG", "properties": {"code": code}}),
            json!(format!("EPSG:{code}+5773")),
            json!(format!("urn:ogc:def:crs,crs:EPSG::{code},crs:EPSG::5711")),
            json!({"type": "CompoundCRS", "components": [horizontal, {"name": "AHD height"}]}),
        ] {
            layer["crs"] = crs;
            assert_eq!(load_text("b.geojson", layer.to_string()).is_ok(), is_taken, "{code}");
        }
    }
}

#[test]
fn a_formula_that_was_never_worked_out_is_not_read_as_zero_or_empty() {
    for name in [
        "formula-zero.xlsx",
        "formula-time.xlsx",
        "formula-manual.xlsx",
        "formula-unsaved.xls",
        "formula-unsaved.ods",
    ] {
        assert_says(load(&sample(name)).unwrap_err(), "is a formula whose result was not saved");
    }
    assert_eq!(load(&sample("formula-given.xlsx")).map(|it| it.0), Ok(buses()));
}

#[test]
fn what_a_merged_cell_hides_is_not_read() {
    assert_eq!(load(&sample("covered-cell.ods")).map(|it| it.0), Ok(buses()));
}

/// A sample workbook, with one text replaced in each of its parts.
fn edited(name: &str, from: &str, to: &str) -> Vec<u8> {
    let mut old = zip::ZipArchive::new(std::fs::File::open(sample(name)).unwrap()).unwrap();
    let mut new = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    for index in 0..old.len() {
        let part = old.by_index(index).unwrap();
        let name = part.enclosed_name().unwrap();
        new.start_file_from_path(name, zip::write::SimpleFileOptions::default()).unwrap();
        let text = std::io::read_to_string(part).unwrap_or_default().replace(from, to);
        std::io::Write::write_all(&mut new, text.as_bytes()).unwrap();
    }
    new.finish().unwrap().into_inner()
}

#[test]
fn a_merge_that_reaches_over_a_cell_which_is_not_covered_is_refused() {
    let faulty = edited("covered-cell.ods", "covered-table-cell", "table-cell");
    assert_says(load_text("a.ods", faulty).unwrap_err(), "where a merged cell lies over it");
}

#[test]
fn three_hours_from_pandas_are_not_taken_for_an_eighth_of_a_second() {
    let book = edited("duration-pandas.xlsx", "0.01388888888888889", "0.125");
    assert_says(load_text("a.xlsx", book).unwrap_err(), "a duration, in days");
}

/// A sample whose first bus leaves after 20 minutes, in days, with this number in their place.
fn leaving_after(name: &str, number: &str) -> Result<Vec<Entrant>, FileError> {
    let saved = if name.ends_with(".ods") { "0.013888888888888888" } else { "0.01388888888888889" };
    load_text(name, edited(name, saved, number))
}

#[test]
fn a_day_and_a_half_from_pandas_is_not_taken_for_a_second_and_a_half() {
    for name in ["duration-pandas.xlsx", "duration-pandas.ods", "duration-polars.xlsx"] {
        let parts = ["1.5", "0.125", "0.025", "1.0138888888888888", "0.0002372685185185185"];
        for days in parts.into_iter().chain(["2.0", "30.0", "30.5", "1200.0"]) {
            assert_says(leaving_after(name, days).unwrap_err(), "a duration, in days");
        }
    }
    // That is how pandas writes a whole number that is no duration.
    assert_eq!(leaving_after("duration-pandas.ods", "1200"), Ok(buses()));
}

#[test]
fn a_few_seconds_are_read_once_they_cannot_be_days() {
    let departs = |from: &str, to: &str| {
        let book = edited("buses.xlsx", from, to);
        load_text("a.xlsx", book).map(|it| Vec::from_iter(it.iter().map(|bus| bus.departs.0)))
    };
    let first_is = |number: &str| departs("<v>1200</v>", &format!("<v>{number}</v>"));
    assert_says(first_is("1.5").unwrap_err(), "with 1.5 for seconds or 129600 for days");
    assert_eq!(first_is("2"), Ok(vec![40, 0]));
    assert_eq!(first_is("21"), Ok(vec![420, 0]));
    assert_eq!(departs("<v>0</v>", "<v>5</v>"), Ok(vec![24_000, 100]));
    // Only the first has been put right.
    assert_says(departs("<v>0</v>", "<v>0.125</v>").unwrap_err(), "depart_s: 0.125 could");
    let as_text = ("n\"><v>1200</v>", "inlineStr\"><is><t>1.5</t></is>");
    assert_eq!(departs(as_text.0, as_text.1), Ok(vec![30, 0]));
}

/// pandas wrote such files until its version 2.
#[test]
fn three_hours_in_an_old_workbook_are_not_taken_for_an_eighth_of_a_second() {
    assert_says(load(&sample("duration-three-hours.xls")).unwrap_err(), "or 10800 for days");
}

#[test]
fn whole_days_are_refused_beside_a_number_that_is_out_of_range_as_days() {
    for name in ["days-pandas.xlsx", "days-pandas.ods", "days-polars.xlsx", "days.xls"] {
        assert_says(load(&sample(name)).unwrap_err(), ":3: depart_s: 2 could be seconds");
    }
}

#[test]
fn an_index_that_pandas_keeps_in_the_metadata_is_read_as_a_column() {
    assert_eq!(load(&sample("index-depart.parquet")).map(|it| it.0), Ok(buses()));
    let stale = load(&sample("index-of-other-rows.parquet")).unwrap_err();
    assert_says(stale, "depart_s: must be a number from 0 to 1728000, and is pandas' index");
}

#[test]
fn a_second_header_is_skipped_only_if_it_names_no_further_column() {
    let (header, rows) = BUSES.split_once('\n').unwrap();
    let joined =
        |first: &str, second: &str| load_text("b.csv", format!("{first}\n{second}\n{rows}"));
    assert_eq!(joined(header, &format!("\u{feff}{header}")), Ok(buses()));
    let last_is = |name| header.replace("depart_s", name);
    for (first, second) in [("", "depart_s"), ("remark", "Depart (s)"), ("remark", "departure")] {
        assert_says(joined(&last_is(first), &last_is(second)).unwrap_err(), "a second header");
    }
    assert!(joined(&last_is("remark"), &last_is("note")).is_ok());
    let reversed = Vec::from_iter(header.rsplit(',')).join(",");
    assert_says(joined(header, &reversed).unwrap_err(), "a second header");
}

#[test]
fn a_call_sign_is_not_stripped_of_what_its_format_shows() {
    let name = |book| {
        let entrants = load_text("a.xlsx", book)?;
        Ok::<_, FileError>(entrants[0].spawn.attributes.clone())
    };
    let formatted = |format| name(edited("name-007.xlsx", "\"000\"", &format!("\"{format}\"")));
    for format in ["000", "0.0", "&quot;Engine &quot;0", "\\E0"] {
        assert_says(formatted(format).unwrap_err(), "name: must be text, and is a number to which");
    }
    for format in ["General", "@", "0", "#,##0;[Red]-#,##0", "0_);(0)", "0.##"] {
        assert_eq!(formatted(format), Ok(b"7"[..].into()), "{format}");
    }
    assert_says(load(&sample("name-007.ods")).unwrap_err(), "its format adds zeros");
    assert!(load_text("a.ods", edited("name-007.ods", ">007<", ">7<")).is_ok());
}

#[test]
fn a_call_sign_in_an_old_workbook_is_not_stripped_of_what_its_format_shows() {
    assert_says(load(&sample("name-007.xls")).unwrap_err(), "name: must be text, and is a number");
}

#[test]
fn a_header_of_two_rows_loses_no_column() {
    assert_eq!(load(&sample("merged-header.xlsx")).map(|it| it.0), Ok(buses()));
    let (_, rows) = BUSES.split_once('\n').unwrap();
    for header in [
        "What,,Journey,,,,,depart_s\nkind,name,lon,lat,to_lon,to_lat,speed_mps,",
        "kind,name,From,,To,,speed_mps,depart_s\n,,lon,lat,to_lon,to_lat,,",
        "kind,name,lon,lat,Journey,,speed_mps,depart_s\n,,,,to_lon,to_lat,,seconds",
        "kind,name,lon,lat,Journey,,,\n,,,,to_lon,to_lat,speed_mps,depart_s",
    ] {
        assert_eq!(load_text("b.csv", format!("{header}\n{rows}")), Ok(buses()), "{header}");
    }
}

#[test]
fn a_column_with_values_and_no_name_is_listed_and_a_title_does_not_name_it() {
    let (_folder, path) = saved("b.csv", "Name\n,kind,x_m,y_m,,\n0,fire,1,1,,7");
    assert_says(load(&path).unwrap().1, "used: kind, x_m, y_m; not used: column A, column F");
}

#[test]
fn a_quoted_name_after_a_space_is_not_split_into_two_columns() {
    let text = "kind, x_m, y_m, name, type\nperson, 1, 1, \"Smith, John\"";
    assert_says(
        load_text("b.csv", text).unwrap_err(),
        ":2: a quotation mark opens a cell after a space",
    );
}

#[test]
fn a_duration_that_pandas_wrote_in_days_is_not_read_as_seconds() {
    assert_says(load(&sample("duration-pandas.xlsx")).unwrap_err(), "or 1200 for days");
}

#[test]
fn a_sheet_that_is_passed_over_is_named() {
    let said = load(&sample("second-sheet.xlsx")).unwrap().1.to_string();
    assert!(said.ends_with("; sheets not read, since they lack the columns: Day 2"), "{said}");
}

#[test]
fn a_groups_column_does_not_take_the_place_of_the_tables_own() {
    let grouped = load_text("b.csv", "kind,x_m,y_m,Home,\n,,,x_m,y_m\nfire,1,1,7,7");
    assert_eq!(grouped.unwrap()[0].spawn.at, Point { x: 1_000, y: 1_000 });
}

#[test]
fn commas_between_the_cells_do_not_say_what_a_point_means() {
    let text = "kind,x_m,y_m\nfire,1.200,800";
    assert_says(load_text("b.csv", text).unwrap_err(), "x_m: 1.200 could be 1.2 or 1200");
    let shown = load_text("b.csv", format!("{text}\nfire,2.5,1")).unwrap();
    assert_eq!(shown[0].spawn.at.x, 1_200);
    let by_degrees = load_text("b.csv", "kind,lon,lat,speed_mps\nfire,150.101,-33.499,1.389");
    assert_eq!(by_degrees.unwrap()[0].spawn.speed, 1_389);
}

#[test]
fn a_system_is_taken_only_if_it_agrees_with_wgs_84_wherever_it_is_declared() {
    let right = fs::read_to_string(sample("right.geojson")).unwrap();
    for same in ["EPSG:4326", "urn:ogc:def:crs:EPSG::7844"] {
        let text = right.replace("urn:ogc:def:crs:OGC:1.3:CRS84", same);
        assert_eq!(load_text("B.GEOJSON", text), Ok(buses()));
    }
    let crs = r#""crs": {"type": "name", "properties": {"name": "EPSG:4202"}},"#;
    for object in [r#""type": "Feature","#, r#""type": "Point","#] {
        let text = right.replace(object, &format!("{object}{crs}"));
        assert_says(load_text("b.geojson", text).unwrap_err(), "system is EPSG:4202");
    }
    let point = "b81e85eb51c36240713d0ad7a3be40c0";
    for shape in ["SRID=4202;POINT(150.11 -33.49)".into(), format!("01010000206a100000{point}")] {
        let error = load_text("b.csv", format!("kind,geom\nfire,{shape}")).unwrap_err();
        assert_says(error, "b.csv:2: geometry: its coordinate system is SRID=4202");
    }
    let undeclared = load_text("b.csv", "kind,WKT\nfire,POINT (231000 6290000)");
    assert_says(undeclared.unwrap_err(), "231000, 6290000 is not a longitude and a latitude");
}

#[test]
fn csv_is_read_however_it_was_saved() {
    let (header, rows) = BUSES.split_once('\n').unwrap();
    let respelt = "Kind,NAME,Longitude,Latitude,To Lon,toLat,Speed (m/s),depart-s";
    for text in [
        BUSES.into(),
        BUSES.replace(',', "\t"),
        format!("Vehicle\n{}", BUSES.replace(",lon,lat", ",X,Y")),
        BUSES.replace(',', ", ").replace("Bus 1", "\"Bus 1\""),
        format!("sep=;\n{}", BUSES.replace(',', ";").replace('.', ",").replace("1200", "1.200")),
        format!("\u{feff}Our fleet,,\r\n\r\n{}", BUSES.replace('\n', ",,\r\n")),
        format!("{respelt}\n{}", rows.replace("vehicle", "Vehicle")),
        BUSES.replace("1200", "\"1,200\"").replace(",0\n", ",NA\n"),
        BUSES
            .replace("1200", "0:20:00")
            .replace("\nvehicle,Bus 2", &format!("\n{header}\nvehicle,Bus 2")),
    ] {
        assert_eq!(load_text("b.csv", &text), Ok(buses()), "{text}");
    }
    let utf_16 =
        format!("\u{feff}{BUSES}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    assert_eq!(load_text("b.txt", utf_16), Ok(buses()));
}

#[test]
fn a_row_that_could_mean_two_things_is_refused() {
    let line = "\"LINESTRING (150.101 -33.499, 150.11 -33.49)\"";
    let deep = "GEOMETRYCOLLECTION(".repeat(100_000);
    for (text, cause) in [
        (BUSES.replace("depart_s", "depart_min"), ":2: depart_min: if this says when it leaves"),
        (BUSES.replace("depart_s", "Departs"), ":2: Departs: if this says when it leaves"),
        (BUSES.replace("to_lon", "Name"), ":1: two columns are named name (name, Name)"),
        ("kind;x_m;y_m\nfire;1.200;5".into(), "x_m: 1.200 could be 1.2 or 1200"),
        ("kind;name;x_m;y_m\nfire;7.1;1.200;5".into(), "x_m: 1.200 could be 1.2 or 1200"),
        (format!("kind,wkt,to_x_m,to_y_m\nfire,{line},5,5"), "and its goal is another"),
        ("kind,wkt\nfire,\"MULTIPOINT (150.1 -33.5, 150.11 -33.5)\"".into(), "has 2 parts"),
        (format!("kind,wkt\nfire,{deep}"), "must be a point or a line"),
        (format!("kind,wkb\nfire,{}", "010700000001000000".repeat(100_000)), "must be a point or"),
        (
            "name,kind,x_m,y_m\n\",fire,1,2\n\",fire,3,4".into(),
            ":2: a quotation mark is not closed",
        ),
    ] {
        assert_says(load_text("b.csv", text).unwrap_err(), cause);
    }
}

#[test]
fn a_number_in_text_is_read_as_the_others_of_its_row_are() {
    let departs = |x_m: &str| {
        let row = format!(r#""kind": "fire", "x_m": {x_m}, "y_m": 5, "depart_s": "1.200""#);
        let text = format!(r#"{{"features": [{{"properties": {{{row}}}}}]}}"#);
        load_text("b.geojson", text).map(|entrants| entrants[0].departs)
    };
    assert_eq!([departs("\"2,5\""), departs("\"2.5\"")], [Ok(Tick(24_000)), Ok(Tick(24))]);
    assert_says(departs("2.5").unwrap_err(), "depart_s: 1.200 could be 1.2 or 1200");
    let (decimals, _) = load(&sample("three-decimals.parquet")).unwrap();
    assert_eq!(decimals[0].spawn.at, Point { x: 1_200, y: 5_000 });
}

#[test]
fn it_says_which_columns_it_used_and_which_it_did_not() {
    let columns = |name| load(&sample(name)).unwrap().1;
    let geom =
        "used: depart_s, geom (as geometry), kind, name, speed_mps; not used: fid, geom_bbox, lat";
    assert_says(columns("geom-column.parquet"), geom);
    assert_says(columns("from-kml.geojson"), "; not used: extrude, id, tessellate, visibility");
}

#[test]
fn a_label_is_read_apart_from_the_attributes() {
    let label = LabelParts {
        name: "Engine 7".parse().ok(),
        r#type: "fire engine".parse().ok(),
        priority: Priority::High,
        tags: "north,reserve".parse().unwrap(),
    };
    let csv = "kind,x_m,y_m,Name,Type,Priority,Tags,attributes\n\
               vehicle,1,2,Engine  7,fire engine,HIGH,reserve; north,00ff";
    let geojson = r#"{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": null,
        "properties": {"kind": "vehicle", "x_m": 1, "y_m": 2, "name": "Engine 7", "attributes": "00ff",
        "type": "fire engine", "priority": "high", "tags": ["north", "reserve"]}}]}"#;
    let pandas = csv.replace("reserve; north", "\"['north', 'reserve']\"");
    for (file, text) in [("a.csv", csv), ("a.geojson", geojson), ("pandas.csv", &pandas)] {
        let spawn = load_text(file, text).unwrap().remove(0).spawn;
        assert_eq!((&*spawn.label, &*spawn.attributes), (&label, &[0, 255][..]), "{file}");
    }
    let long = csv.replace("Engine  7", &"x".repeat(65));
    for (text, cause) in [
        (csv.replace("HIGH", "1"), ":2: priority: give low, normal, high or critical"),
        (csv.replace("reserve", "1;2;3;4;5;6;7;8"), ":2: tags: give at most 8"),
        (long.clone(), ":2: name: give 1 to 64 characters, not 65"),
        (csv.replace("7", "7\0").replace("00ff", ""), ":2: name: it cannot have the character"),
    ] {
        assert_says(load_text("a.csv", text).unwrap_err(), cause);
    }
    let alone = load_text("a.csv", long.replace("00ff", "")).unwrap().remove(0).spawn;
    assert_eq!(*alone.attributes, [b'x'; 65]);
    assert_eq!(alone.label.name.as_deref(), Some(&*("x".repeat(63) + "…")));
    let both = load(&sample("name-and-attributes.parquet")).unwrap().0.remove(0).spawn;
    assert_eq!((both.label.name.as_deref(), &*both.attributes), (Some("Bus 1"), &b"x"[..]));
}

#[test]
fn an_export_says_what_it_loses_and_gives_no_entity_twice() {
    let export = "tick,exercise_s,entity,kind,x_m,y_m,vx_mps,vy_mps,aboard,key
        20,1,7,vehicle,5,5,2.5,0,,bus
        20,1,8,person,5,5,2.5,0,7,
        20,1,9,fire,9,9,0,0,,\n";
    let (entrants, read) = load(&saved("export.csv", export).1).unwrap();
    assert_eq!(entrants.len(), 3);
    let said = read.to_string();
    assert!(said.contains("2 that moved will stand, 1 riders are set down, and 1 lose"), "{said}");
    let two_ticks = format!("{export}21,1.05,7,vehicle,5.1,5,2.5,0,,bus");
    let refusal = load_text("export.csv", two_ticks).unwrap_err().to_string();
    assert!(refusal.contains("has entity 7 more than once"), "{refusal}");
    let no_export = "entity,entity,kind,x_m,y_m\nfire,a,vehicle,5,5\nfire,b,vehicle,6,6";
    assert_eq!(load_text("fleet.csv", no_export).unwrap().len(), 2);
}

#[test]
fn a_list_of_tags_is_read_as_each_program_prints_it() {
    let tags = |cell: &str| {
        let csv = format!("kind,x_m,y_m,tags\nvehicle,1,2,\"{}\"", cell.replace('"', "\"\""));
        load_text("a.csv", csv).map(|it| it[0].spawn.label.tags.clone())
    };
    for (cell, plain) in [
        ("['north side' 'reserve']", "north side,reserve"),
        ("[north side, reserve (2)]", "north side,reserve (2)"),
        ("(2:north,reserve)", "north,reserve"),
        ("(1:north)", "north"),
        ("('north',)", "north"),
        ("{'north', \"it's\"}", "north,it's"),
        ("{north,\"a \\\"b\\\"\"}", "north,a \"b\""),
        ("c(\"north\", \"reserve\")", "north,reserve"),
        ("[\"s\\u00fcd\"]", "süd"),
        ("(old)", "(old)"),
        ("(1:4wd)", "4wd"),
        ("(1:100)", "(1:100)"),
        ("(1:50 000)", "(1:50 000)"),
        ("['north', None]", "north"),
        ("[None None 'north' nan]", "north"),
        ("{north,NULL}", "north"),
        ("c(\"north\", NA)", "north"),
        ("[\"s\\u00fcd\", null]", "süd"),
        ("['None', 'north']", "None,north"),
        ("[None left, NATO]", "None left,NATO"),
        ("[a], [b]", "[a],[b]"),
    ] {
        assert_eq!(tags(cell).unwrap(), plain.parse().unwrap(), "{cell}");
    }
    for cell in ["[]", "{}", "()", "(0:)", "set()", "None", "[None]"] {
        assert!(tags(cell).unwrap().is_empty(), "{cell}");
    }
    assert_says(tags("['north, 'reserve']").unwrap_err(), ":2: tags: it is in brackets");
}

#[test]
fn a_name_is_not_shortened_for_how_its_accents_were_saved() {
    let csv = format!("kind,x_m,y_m,name\nvehicle,1,2,{}", "e\u{302}\u{301}".repeat(30));
    let spawn = load_text("a.csv", csv).unwrap().remove(0).spawn;
    assert_eq!(spawn.label.name.as_deref(), Some(&*"\u{1ebf}".repeat(30)));
}

#[test]
fn a_label_is_the_same_however_its_accents_and_spaces_were_saved() {
    let labelled =
        |it| load_text("a.csv", format!("kind,x_m,y_m,name,type,tags\nfire,1,2,{it},{it},{it}"));
    assert_eq!(labelled("Zoe\u{308}\u{a0} 7"), labelled("Zoë 7"));
    let spawn = labelled("\u{fa19}e\u{308}").unwrap().remove(0).spawn;
    assert_eq!(spawn.label.name.as_deref(), Some("\u{fa19}ë"));
}

#[test]
fn files_from_excel_that_were_joined_read_like_one() {
    let [header, first, second] = *Vec::from_iter(BUSES.lines()) else { panic!() };
    let quoted = header.replace("kind", "\"kind\"");
    let (other_header, other_row) = (format!("note;{header}"), format!("x;{second}"));
    for (between, next) in [
        ("\r\n", format!("{header}\r\n{second}\r\n")),
        ("", format!("{header}\r\n{second}")),
        ("\r\n", format!("{quoted}\r\n{second}\r\n")),
        ("\r\n", format!("Depot B,,,,,,,\r\n,,,,,,,\r\n{header}\r\n{second}\r\n")),
        ("\r\n", format!("{other_header}\r\n{other_row}\r\n").replace(',', ";")),
    ] {
        let joined = format!("\u{feff}{header}\r\n{first}{between}\u{feff}{next}");
        assert_eq!(load_text("b.csv", &joined), Ok(buses()), "{joined}");
    }
    let faulty = format!("{BUSES}\u{feff}{header}\n{}", second.replace("vehicle", "bus"));
    assert_says(load_text("b.csv", faulty).unwrap_err(), "b.csv:5: kind");
}

#[test]
fn a_table_that_is_compressed_with_gzip_is_read() {
    let gzip = |bytes: &[u8]| {
        let mut packed = Vec::new();
        flate2::read::GzEncoder::new(bytes, Default::default()).read_to_end(&mut packed).unwrap();
        packed
    };
    for name in ["right.geojson", "buses.xlsx"] {
        let packed = gzip(&fs::read(sample(name)).unwrap());
        assert_eq!(load_text(&format!("{name}.gz"), packed), Ok(buses()));
    }
    let packed = [gzip(&BUSES.as_bytes()[..90]), gzip(&BUSES.as_bytes()[90..])].concat();
    assert_eq!(load_text("b.CSV.GZ", &packed), Ok(buses()));
    let cut = load_text("b.csv.gz", &packed[..packed.len() - 20]);
    assert_says(cut.unwrap_err(), "cannot be unpacked as gzip");
}
