//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.
