# G3154. An edited copy of a zone overwrote the zone

**State:** fixed

**Found by.** A tester who directed an exercise.

**How it showed.** A zone from `baton shapes --json` was given a new name, class and outline, and was drawn. The zone's outline was replaced, and no shelter appeared. `--property class=shelter` was ignored too.

**Cause.** `baton_name` and `baton_class` won over `name` and `class`, which no page said.

**Fix.** A feature in which a pair disagrees is refused, unless an option chooses. `--name-from baton_name` takes a list as it was listed, with its classes. `--property class=` gives the class, and `--property name=` is refused unless an option says what the name is.

That at first refused an unedited list too, as a tester of the fixes pointed out, if its shapes had been drawn with `--name` or `--name-from` and had another `name` or `class`. Such a shape is now listed with `baton_overrides`, which has what those two said. While they still say that, it is drawn as it was listed.

**Cost.** One more property in the lists of such shapes. One that format 11 listed needs the option, since it has the same bytes as an edited copy.

**Tests.** `a_refusal_names_its_cause` has both pairs, which were drawn without the fix. `a_shape_comes_back_to_the_bit_and_can_be_drawn_again_from_that` draws its list with no option, and is refused each edit of it.
