# One reader for every table

## The problem

Loads, populations and event lists had a reader each. Each skipped what it did not know, and a default took its place, so files from GDAL, pandas and
spreadsheets gave wrong results with no word ([T40](bugs/T40-a-files-own-metadata.md), [T41](bugs/T41-columns-that-nearly-match.md), [T42](bugs/T42-bare-numbers-and-apostrophes.md)).
Each earlier fix had mended one reader: the event list ignored letter case, and the other two did not.

## The design

`baton-import` reads a table in any format. Its caller gives a `Layout`, which is the columns that it wants, and gets rows. So names, numbers and geometry are each read in one place.
A column counts as used only if the caller asked for it, so the line that is printed cannot drift from the code. It is a crate of its own, so that servers and clients do not wait for Parquet and workbooks to be built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| A foreign coordinate system | refuse it by name, with the command that converts it | Converting needs PROJ's database and grids. PROJ knows several ways from AGD66, which differ by metres, and that choice is the owner's. Refusing all but WGS 84 would stop files in NAD83 and GDA2020, for which EPSG gives a transformation that moves nothing, with an accuracy of 1 to 4 m |
| A duration in Parquet | read its unit from Arrow's schema, with `polars-arrow-format` | Refusing needs the same schema. pandas' own metadata is JSON, but Polars does not write it. `parquet`'s Arrow reader would add six large crates |
| CSV's separator | the one under which a row names the columns | A sniffer guesses from the shape of the rows, and a list has commas in its commands. The header is proof, and finds a title above it too |
| CSV's encoding | UTF-8, or what a byte order mark says, in one call of `encoding_rs` | Windows' code pages cannot be told apart, and a wrong guess garbles names in a signed load |
| `1.200` | every reading that the file's other numbers and the column's range allow; refuse if two are left | Going by the separator fails, since semicolons come with either mark |
| An unknown column | list it. Refuse it only if it may be a missing `cue`, `depart_s` or `people` | Refusing all would stop every GIS layer. Those three have defaults that give a wrong result which looks right |
| A list that format 8 began | the journal's first line names its syntax, and one that names none keeps the old | "Any list with a journal" would let `0930` back in as soon as one row had been played |
| Apostrophes | a mark inside a word is text, and `shlex` does the rest | Quotation marks only at the ends of words would silently misread `'O'"'"'Hill'`, which Python's `shlex.quote` writes |

Names are compared in snake case. Comparing only their letters would take `Departs`, in any unit, for `depart_s`.

At first a number in text, in a workbook or Parquet, was read with a decimal point if it could be. A workbook with decimal commas then had `1.200` s read as 1.2.
There the other numbers of the row now decide.
The first reader of workbooks took the library's grid, and a sheet of two rows with one stray cell at its foot took 2 GB. An `.xlsx` is now read cell by cell.

## What it costs

Seconds of CPU, the best and worst of three alternating runs, on 32 cores at a load of about 60. Before is the release build of `89dbdb8d`. After is a build for tests, with its assertions on.
A load is all of `baton init --load`, and every run gave the same genesis.

| | before | after |
| --- | --- | --- |
| check a list of 10,000 rows | 0.23 to 0.32 | 0.07 to 0.09 |
| check a list of 100,000 rows | 12.6 to 18.8 | 0.53 to 0.58 |
| load 500,000 from GeoJSON | 2.8 to 3.4 | 4.0 to 4.1 |
| load 500,000 from Parquet | 3.2 to 3.6 | 2.4 to 3.0 |
| load 500,000 from CSV | refused | 3.5 to 3.8 |

A tenth of each load takes a tenth of the time. The program has 20 more crates, most of them for workbooks.
An export of 505,000 rows grew from 17.1 MB to 25.3, since it has each place again as well-known binary, which every reader of GeoParquet takes.

## The finer rules at format 10

- **Names** match in any letter case, and with spaces, hyphens or brackets for underscores: `To Lon`, `Depart (s)`. An exact name wins over another spelling. Two that fit equally well are refused.
- **The header** may have up to 100 rows above it, such as a title. Empty rows and repeats of the header are skipped. A whole row above it is refused, and so is a second header that names a further column. A cell that is merged over several rows counts in each, except that `people` may not be merged.
  Rows that are hidden or filtered out count too, as they do when a spreadsheet saves them as CSV. A row of CSV has a separator for each named column, even if its last cells are empty.
  The header may have two rows, with groups of columns in the upper one. A column that has values and no name is listed by its letter, as `column C`.
- **A formula** counts as the result that the workbook has saved, to the 15 digits that a spreadsheet shows. It is refused if the program that wrote it may not have worked it out.
- **Numbers** may be text, with a decimal point or comma, and with marks for thousands. `1.200` is refused if neither the other numbers in text nor the column's range says which it is. `NA`, `N/A`, `NaN` and `null` stand for no number, and in a label for no type, priority or tags.
- **A name, type or tag** that is a number in `.xlsx` or `.ods` is refused if its format adds to it, as in `007` or `7.10`: make it text.
- **pandas' index** counts as a column in Parquet, if it has a name.
- **Seconds** may also be written as `00:20:00` or `0 days 00:20:00`, or be a duration or an interval in Parquet, or a time in a workbook. That must show its seconds, and no AM or PM. In `.xls` it must be formatted as `[h]:mm:ss`.
  pandas and Polars write a duration to a workbook as a bare number of days. A number that looks like one is refused: save that column as text.
- **A geometry** is a point or a line, or a multipoint or multiline of one part. It is GeoJSON's own, GeoParquet's `primary_column`, or a column of Parquet's type for geometry.
  Otherwise it is the column `geometry`, `geom`, `the_geom`, `wkb_geometry`, `wkt` or `wkb`, as well-known text or binary.
- **Places** are in longitude and latitude on WGS 84. A file that declares another coordinate system is refused: convert it with `ogr2ogr -t_srs EPSG:4326 NEW OLD`.
  Degrees on ETRS89, NAD83, NAD83(CSRS), GDA94, GDA2020, NZGD2000, SIRGAS 2000, JGD2011 and RGF93 are taken as they are, which is right to within 4 m.
- **`lon` and `lat`** may be called `longitude`, `long` or `lng`, and `latitude`, or `X` and `Y` if no other column gives the place. `x_m` and `y_m` are metres from the origin. Degrees count if a row has both, since metres may be from another world's origin.

A row with `heading_deg`, `turn_s` or `radius_m` must name its plan. A file with no `depart_s` is refused if it has a column like it, such as `departure` or `depart_min`.

| `people` | a whole number. It may be called `population`, `pop`, `persons`, `residents` or `inhabitants` |

Without `people`, each row is one person. Such a file is refused if it has another column of numbers, which may be the count. An `id` is not taken for one.
