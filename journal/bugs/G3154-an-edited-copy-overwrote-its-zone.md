# G3154. An edited copy of a zone overwrote the zone

**State:** fixed

**Found by.** A tester who directed an exercise.

**How it showed.** A zone from `baton shapes --json` was given a new name, class and outline, and was drawn. The zone's outline was replaced, and no shelter appeared. `--property class=shelter` was ignored too.

**Cause.** `baton_name` and `baton_class` won over `name` and `class`, which no page said.

**Fix.** A feature in which a pair disagrees is refused, unless an option chooses. `--name-from baton_name` takes a list as it was listed, with its classes. `--property class=` gives the class, and `--property name=` is refused unless an option says what the name is.

**Cost.** A list of shapes that were drawn with `--name` or `--name-from`, and that have another `name` or `class` among their properties, needs that option to be drawn again.

**Tests.** `a_refusal_names_its_cause` has both pairs, which were drawn without the fix. `a_shape_comes_back_to_the_bit_and_can_be_drawn_again_from_that` now gives the option, since its shape has two names.
