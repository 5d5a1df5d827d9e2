mod commit;
mod divergence;
mod rules;
