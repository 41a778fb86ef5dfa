# The best metric of a moving average was accepted if the model ran in the same validation

**Symptom.** A script validated the model and its moving average in one loop, and reported the average's score as `checkpoint.best_metric`. The threshold passed with the verdict `good`, for weights that no checkpoint has.

**Cause.** The check refused a validation that ran only a copy. One that ran both was taken for distillation.

| Option | Result |
|---|---|
| Follow the data from each module to the reported value | Not built: `.item()`, NumPy and scikit-learn lose every mark, and those compute most metrics |
| Refuse every such validation | Rejected: it ends a right job after its first epoch, and a distillation loss needs both modules |
| Tell a teacher from an average by what it does | Chosen. A teacher runs in the steps, and its parameters keep their sum. Any other modified copy makes the verdict a warning |

**Cost.** A script that reports the model's own metric from a loop that also runs an average gets the warning too, until it validates them one after the other.
Each teacher's parameters are summed once, and again at each validation.

**Test.** `test_verdict_names_a_copy_that_ran_in_the_validation` in tests/training/test_selected_means.py.
