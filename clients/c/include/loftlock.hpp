// Owners of the objects of loftlock.h, for C++17. docs/c.md is their manual.
#ifndef LOFTLOCK_HPP
#define LOFTLOCK_HPP

#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "loftlock.h"

namespace loftlock {

class Error : public std::runtime_error {
public:
    Error(loftlock_status status, const std::string &message) : std::runtime_error(message), status_(status) {}
    loftlock_status get_status() const noexcept { return status_; }

private:
    loftlock_status status_;
};

struct Options : loftlock_options {
    Options() noexcept : loftlock_options(LOFTLOCK_OPTIONS_INIT) {}
    // A timeout that has passed makes a try-lock.
    explicit Options(std::chrono::milliseconds timeout) noexcept : Options() { timeout_ms = timeout.count() < 0 ? 0 : timeout.count(); }
};

struct Member {
    std::string name;
    loftlock_mode mode;
};

namespace detail {

inline void require_success(loftlock_status status)
{
    if (status != LOFTLOCK_OK)
        throw Error(status, loftlock_get_error_message());
}

// Returns false after a conflict or a timeout.
inline bool is_granted(loftlock_status status)
{
    if (status == LOFTLOCK_WOULD_BLOCK || status == LOFTLOCK_TIMEOUT)
        return false;
    require_success(status);
    return true;
}

inline const char *get_c_string(const std::string &name)
{
    if (name.find('\0') != std::string::npos)
        throw Error(LOFTLOCK_INVALID, "the name has a zero byte at index " + std::to_string(name.find('\0')));
    return name.c_str();
}

inline std::vector<loftlock_member> convert_members(const std::vector<Member> &members)
{
    std::vector<loftlock_member> converted;
    converted.reserve(members.size());
    for (const Member &member : members)
        converted.push_back({get_c_string(member.name), member.mode});
    return converted;
}

struct Deleter {
    void operator()(loftlock_lock *lock) const noexcept { loftlock_unlock(lock); }
    void operator()(loftlock_client *client) const noexcept { loftlock_close(client); }
};

} // namespace detail

// A lock or a set, or nothing. The destructor releases it, and ignores the errors that unlock reports.
class [[nodiscard]] Lock {
public:
    Lock() noexcept = default;
    explicit Lock(loftlock_lock *handle) noexcept : handle_(handle) {}

    // Whether there is a lock, which may still be invalid.
    explicit operator bool() const noexcept { return handle_ != nullptr; }
    loftlock_lock *get_handle() const noexcept { return handle_.get(); }
    uint64_t get_sequence() const noexcept { return loftlock_get_sequence(get_handle()); }
    loftlock_mode get_mode() const noexcept { return loftlock_get_mode(get_handle()); }

    bool is_valid() const noexcept { return loftlock_check(get_handle()) == LOFTLOCK_OK; }
    // Throws unless is_valid.
    void check() const
    {
        if (const loftlock_status status = loftlock_check(get_handle()); status != LOFTLOCK_OK)
            throw Error(status, handle_ ? loftlock_describe_status(status) : "no lock is held");
    }
    void check_paths() const { detail::require_success(loftlock_check_paths(get_handle())); }

    void convert(loftlock_mode mode, const Options &options = Options())
    {
        detail::require_success(loftlock_convert(get_handle(), mode, &options));
    }
    // Returns false after a conflict or a timeout.
    [[nodiscard]] bool try_convert(loftlock_mode mode, const Options &options = Options(std::chrono::milliseconds(0)))
    {
        return detail::is_granted(loftlock_convert(get_handle(), mode, &options));
    }

    // The object is empty afterwards, also after an exception.
    void unlock() { detail::require_success(loftlock_unlock(handle_.release())); }

private:
    std::unique_ptr<loftlock_lock, detail::Deleter> handle_;
};

// A connection. The destructor closes it, which ends all its locks.
class Client {
public:
    explicit Client(const char *socket_path = nullptr)
    {
        loftlock_client *handle;
        detail::require_success(loftlock_connect(socket_path, &handle));
        handle_.reset(handle);
    }

    loftlock_client *get_handle() const noexcept { return handle_.get(); }

    Lock lock_path(const std::string &path, loftlock_mode mode = LOFTLOCK_EX, const Options &options = Options())
    {
        return acquire(false, loftlock_lock_path, detail::get_c_string(path), mode, &options);
    }
    Lock lock_name(const std::string &name, loftlock_mode mode = LOFTLOCK_EX, const Options &options = Options())
    {
        return acquire(false, loftlock_lock_name, detail::get_c_string(name), mode, &options);
    }
    Lock lock_paths(const std::vector<Member> &members, const Options &options = Options())
    {
        return acquire(false, loftlock_lock_paths, detail::convert_members(members).data(), members.size(), &options);
    }
    Lock lock_names(const std::vector<Member> &members, const Options &options = Options())
    {
        return acquire(false, loftlock_lock_names, detail::convert_members(members).data(), members.size(), &options);
    }

    // These return an empty Lock after a conflict, or after timeout.
    Lock try_lock_path(const std::string &path, loftlock_mode mode = LOFTLOCK_EX, std::chrono::milliseconds timeout = {})
    {
        const Options options(timeout);
        return acquire(true, loftlock_lock_path, detail::get_c_string(path), mode, &options);
    }
    Lock try_lock_name(const std::string &name, loftlock_mode mode = LOFTLOCK_EX, std::chrono::milliseconds timeout = {})
    {
        const Options options(timeout);
        return acquire(true, loftlock_lock_name, detail::get_c_string(name), mode, &options);
    }

    int get_event_descriptor() const noexcept { return loftlock_get_event_descriptor(get_handle()); }
    std::optional<loftlock_event> read_event() noexcept
    {
        const loftlock_event event = loftlock_read_event(get_handle());
        return event.type == LOFTLOCK_EVENT_NONE ? std::nullopt : std::optional(event);
    }

private:
    template <typename Function, typename... Arguments> Lock acquire(bool may_conflict, Function function, Arguments... arguments)
    {
        loftlock_lock *handle;
        const loftlock_status status = function(get_handle(), arguments..., &handle);
        if (!may_conflict)
            detail::require_success(status);
        return detail::is_granted(status) ? Lock(handle) : Lock();
    }

    std::unique_ptr<loftlock_client, detail::Deleter> handle_;
};

} // namespace loftlock

#endif
