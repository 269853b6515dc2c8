mod foundings;
mod surveys;
