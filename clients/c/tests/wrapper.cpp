#include <loftlock.hpp>

#include <type_traits>
#include <utility>

#include "check.h"

using namespace std::chrono_literals;

static_assert(!std::is_copy_constructible_v<loftlock::Lock> && std::is_nothrow_move_assignable_v<loftlock::Lock>);

template <typename Function> static loftlock_status catch_status(Function function)
{
    try {
        function();
    } catch (const loftlock::Error &error) {
        CHECK(*error.what() != '\0');
        return error.get_status();
    }
    return LOFTLOCK_OK;
}

int main()
{
    CHECK(catch_status([] { loftlock::Client("missing.sock"); }) == LOFTLOCK_UNAVAILABLE);
    loftlock::Lock outliving;
    {
        loftlock::Client client;
        const loftlock_status status = catch_status([&] {
            const loftlock::Lock lock = client.lock_path("file");
            CHECK(!client.try_lock_path("./file") && !client.try_lock_path("file", LOFTLOCK_PR, 10ms));
            (void)client.lock_paths({{"other", LOFTLOCK_EX}, {"file", LOFTLOCK_PR}}, loftlock::Options(-1ms));
        });
        CHECK(status == LOFTLOCK_WOULD_BLOCK);

        loftlock::Lock first = client.lock_path("file", LOFTLOCK_PR), second = client.lock_path("file", LOFTLOCK_PR);
        const uint64_t sequence = first.get_sequence();
        CHECK(!first.try_convert(LOFTLOCK_EX) && first.get_mode() == LOFTLOCK_PR);
        second = client.lock_names({{"a", LOFTLOCK_EX}, {"b", LOFTLOCK_EX}});
        first.convert(LOFTLOCK_EX);
        first.check_paths();
        CHECK(first.is_valid() && first.get_sequence() > sequence && !client.try_lock_name("b") && !client.read_event());
        second.unlock();
        CHECK(!second && catch_status([&] { second.check(); }) == LOFTLOCK_INVALID && client.try_lock_name("b"));
        CHECK(catch_status([&] { (void)client.lock_name(std::string("a\0b", 3)); }) == LOFTLOCK_INVALID);
        CHECK(catch_status([&] { (void)client.lock_names({}); }) == LOFTLOCK_INVALID);
        outliving = std::move(first);
    }
    CHECK(catch_status([&] { outliving.check(); }) == LOFTLOCK_LOST);
}
