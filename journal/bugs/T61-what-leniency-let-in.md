# T61. The lenient reader of tables dropped rows and shifted cells

**State:** fixed

**Found by.** A second reader, attacking [the reader of tables](../tables.md).

| how it showed | fix |
| --- | --- |
| Rows above the header, where sorting a sheet leaves them, were taken for a title | A whole row there is refused |
| `1,200` with no quotation marks was 1 person, if the row's last cell was empty | A row may have spare empty cells only if every row has them |
| A command that was typed under `description` made its row a note | It is refused |
| The name `7.1` showed the file's decimal mark, so `1.200` was 1.2 | Names show nothing. A number with the other mark is refused for that cause |
| Beside places with decimal points, `15.000` people were 15 | A count with three decimals is refused |
| `"The "Ridge" fire"` lost its inner marks | A quotation within a quotation is text |
| GDAL's and QGIS's columns `X` and `Y` were refused | They are degrees, unless other columns give the place |
| The map's backdrop ignored its `crs` | It has the same check as a load |

**Cost.** A stray separator at the end of only some rows is refused, since it cannot be told from a shifted cell.

**Tests.** `nobody_is_lost_or_doubled_by_how_a_sheet_was_edited`, `a_row_is_not_left_out_because_it_or_its_command_is_in_the_wrong_place`, `a_row_that_could_mean_two_things_is_refused`, `text_keeps_the_marks_that_are_part_of_it`,
`a_count_that_is_in_doubt_is_not_taken_for_one_person`, `x_and_y_are_degrees_unless_other_columns_give_the_place`, `test_a_backdrop_in_another_coordinate_system_is_refused`.
