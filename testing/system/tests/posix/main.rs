//! Is it a file system? Outside suites, a comparison with a local one, and what only several
//! machines can show.
//!
//! Every scenario runs once for each way in. A way in is an environment, so a scenario runs in a
//! process of its own: this program again, told where the mounts are. Nearly all share one cluster,
//! each in its own directory.

mod files;
mod locks;
mod reference;
mod runner;
mod sharing;
mod suites;
mod xattrs;

macro_rules! scenarios {
    ($way:ident) => {
        scenarios! { $way:
            files::a_file_has_at_most_65000_names
            files::a_running_program_cannot_be_truncated
            files::a_file_lives_while_any_machine_has_it_open
            files::a_large_listing_keeps_its_place_while_names_are_removed
            files::a_sparse_file_holds_data_beyond_four_gibibytes
            files::programs_and_private_mappings_are_as_another_machine_left_them
            files::fallocate_clears_set_id_bits_unless_the_caller_may_keep_them
            files::sendfile_follows_random_writes_and_truncations
            files::copies_within_a_file_follow_random_writes_and_truncations
            files::shared_mappings_are_refused
            locks::a_killed_holder_frees_its_locks
            locks::a_signal_ends_a_wait_and_leaves_no_lock_behind
            locks::byte_ranges_conflict_only_where_they_overlap
            locks::closing_frees_a_lock_of_each_kind
            locks::locks_keep_a_counter_exact
            locks::waiters_are_served_in_order_of_arrival
            reference::random_calls_through_three_mounts_match_a_local_file_system
            sharing::a_name_that_is_replaced_by_rename_is_never_missing
            sharing::appends_from_three_machines_are_whole_and_in_order
            sharing::of_racing_creates_one_is_exclusive_and_the_others_share_its_file
            sharing::synced_contents_are_seen_at_once_through_warm_caches
            sharing::synced_names_are_seen_at_once_through_warm_caches
            suites::fio_reads_back_on_every_node_what_another_wrote
            suites::fsx_passes_on_another_node
            suites::fsx_passes_on_the_primary
            suites::pjdfstest_passes_on_another_node
            suites::pjdfstest_passes_on_the_primary
            xattrs::a_write_is_one_request_although_there_are_extended_attributes
            xattrs::cp_and_rsync_keep_extended_attributes_and_holes
            xattrs::extended_attributes_are_the_same_on_every_machine
            xattrs::holes_are_found_on_every_machine
        }
    };
    ($way:ident: $($module:ident::$scenario:ident)*) => {$(
        #[test]
        fn $scenario() {
            crate::runner::run(crate::runner::Way::$way, crate::$module::$scenario);
        }
    )*};
}

mod mount {
    scenarios!(Mount);
}

mod preload {
    scenarios!(Preload);
}

/// The scenarios in which the kind of descriptor matters most.
macro_rules! descriptor_scenarios {
    ($way:ident) => {
        scenarios! { $way:
            files::a_file_lives_while_any_machine_has_it_open
            files::a_large_listing_keeps_its_place_while_names_are_removed
            locks::closing_frees_a_lock_of_each_kind
            locks::locks_keep_a_counter_exact
            reference::random_calls_through_three_mounts_match_a_local_file_system
            sharing::appends_from_three_machines_are_whole_and_in_order
            suites::fsx_passes_on_another_node
            suites::pjdfstest_passes_on_the_primary
        }
    };
}

mod real {
    descriptor_scenarios!(Real);
}

mod mixed {
    descriptor_scenarios!(Mixed);
}

fn errno<T: std::fmt::Debug>(result: std::io::Result<T>) -> i32 {
    result.unwrap_err().raw_os_error().unwrap()
}
